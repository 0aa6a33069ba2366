# Devices that accept no connection, and gateways

## The problem

Every device had to be able to dial every other. A callback existed, but only on an open link and only for guest requests.

| Situation | Before |
|---|---|
| The sharer is behind NAT | 1.5 to 2.0 times the bound at `8964bde` |
| Half of each site is behind firewalls | 1.5 to 2.7, because coordinators and importers were chosen among them |
| A laptop reaches one exposed machine | It could not join, never saw `saved`, and fetched only what that machine held |

[The format](../docs/formats/connectivity.md) has the rules. All of it sits under one function, `dial_device`, so no caller changed.

## Decisions

These were decided by reasoning, and the alternatives were not built.

**The result of the test is published.** The first proposal kept it local: every dial that took 0.5 s would ask a forwarder. But a sleeping laptop
looks the same, so each dial of a sleeper would cost further requests, and a coordinator's race could not skip such devices. With the flag in the log, a group
without such a device dials exactly as before. The price is I5, since a laptop that commutes would write two entries a day. So a confirmed failure stays for 24 hours, and the
flag only adds routes: the addresses are still dialed first.

**It is a pseudo-address, not a new kind of entry.** Earlier releases keep unknown kinds forever, and a joiner's contacts carry only admissions and `DeviceInfo`. A
string without a port fails to parse in every release, and the conversion is lossless, so the same entries are valid.

**A broker has no table.** A device is registered where it has an open link, so there is no lease, and a restart of the broker needs no rule. Publishing the brokers,
as libp2p does with relays, would write an entry whenever one sleeps. The ranking depends on the site and not on the device, so a fetcher needs one link for all of its neighbours.

**Only a report is a failure.** If the device timed its own test, a pause or a partition would flag it. The tester times only the TCP connect, which the kernel answers also for a paused daemon.
Two laptops in one home reach each other, so a success counts only from another site or a gateway.

**A gateway proves the target before it forwards.** A plain TCP connect to the published address would be simpler, and would let any member use the gateway as a proxy
into the studio. **A joiner's pass is signed, not looked up.** Asking the inviter would honour revocations, but the token ID is in the log, and strangers could make the gateway dial.

**Sampling had to change.** A device alone in its site probes a random device every second, and each link then idles for 60 s. 200 such laptops would have kept 12,000 forwarded
connections open. They now sample every 10 s, and other devices skip them.

**A forwarded link counts as one to another site.** Otherwise a London laptop at home, or two firewalled desktops, would be mesh neighbours, and their pieces would cross the site link unbudgeted.

## The crowd behind firewalls

With reverse dials and without roles for such devices, the last fetcher still needed 1.71 on real daemons.

The first guess was that the crowd had started before the flags were published. The test did take up to 8 s, because it waited 2 s for each tester, and half of them were behind firewalls too.
That is fixed, but a run that waited for all flags took 1.76. The simulator showed 1.04 to 1.11, and was wrong: it let two firewalled nodes connect if both dialed at once.

The link counters had the cause. Every reachable fetcher's uplink was at 96%, and those behind firewalls at 40%. The latter can be supplied only by the former, who also supplied each other.

| Simulated `firewalls`, seeds 1 to 4 | Median | Last |
|---|---|---|
| No roles for indirect devices | 1.47, 1.48, 1.33, 1.33 | 1.78, 1.65, 1.83, 1.84 |
| Defer a direct neighbour that is ahead of an indirect one (kept) | 1.39, 1.32, 1.12, 1.16 | 1.60, 1.43, 1.65, 1.63 |
| Defer all direct neighbours instead | 1.35, 1.31, 1.11, 1.14 | 1.61, 1.44, 1.72, 1.66 |
| The kept rule, and indirect devices may import in the sharer's site (kept) | 1.16, 1.17, 1.11, 1.14 | 1.44, 1.51, 1.68, 1.17 |
| Both, and direct ones leave those imports to them | 1.14, 1.04, 1.12, 1.10 | 1.43, 1.43, 1.67, 1.11 |

The last row needs a further threshold for a small gain. [The patch](unreachable-devices.patch) has all variants.

### The limit, and reaching it

Those rules left the last fetcher at 1.95. A site of 12 has six direct machines and up to six indirect fetchers, each of which needs one copy from the direct ones. A site without the sharer also exports about
two thirds of a copy through its direct importers. So the limit is 6.67 / 6 = **1.11** where all six fetch, before the fixed costs of about 0.12 that a flat crowd has too. It needs every direct uplink, the idle ones included, and no piece between two direct machines.

Simulated at the scale of real runs, means of seeds 1 to 8. The flat crowd has 1.10 / 1.13.

| Change, each added to those above | Median / last | What the trace had shown |
|---|---|---|
| None | 1.33 / 1.53 | Three relays sent 0.6 copies each, while three direct fetchers sent 1.7 |
| A relay takes every stripe from indirect neighbours | 1.25 / 1.37 | The direct fetchers then fell behind at 75% of their link: their claims waited behind their own uploads |
| The least upload window shrinks with the uplink's queue | 1.21 / 1.26 | |
| Direct neighbours are always deferred, instead of only while they lead | 1.17 / 1.25 | One rule fewer |
| A supplier is never behind | 1.18 / 1.25 | Only real daemons showed this: two of six suppliers had stopped uploading, as a machine on Wi-Fi does. They went from 1.68 to 1.37, on saturated cores |
| Beside the sharer, suppliers leave the imports to indirect devices | 1.15 / 1.22 | |

These gained nothing beyond the noise of 0.02: a higher chance of first copies for indirect importers, an importer's backlog as part of its relay cost, a relay that takes pieces for one or two receivers, deferring relays,
larger download windows and more credit. Comparing a fetcher's pace only with neighbours of its own kind gave 1.32. Deferring beside a single indirect neighbour cost `firewalls-few` 0.04, hence the quarter.

**The smaller window looked like a general gain, and is none.** For all devices, the simulator went from 1.35 to 1.23 for the studio of `homes`, from 1.58 to 1.43 in `homes-slow`, and stayed the same in `flat-sites` and `switches`. Real daemons disagreed.
Release builds without LTO on an idle host of 32 cores, alternating, with 41 to 88% of each case's cores in use. Cells have the last fetcher of seeds 1001 to 1003.

| Case | Before (`62d897cf`) | These rules, with the smaller window on all devices |
|---|---|---|
| `firewalls` | 1.35, 1.53, 1.29 | **1.14, 1.23, 1.17** |
| `flat-sites` | 1.18, 1.15, 1.16 | 1.19, 1.21, 1.17 |
| `switches` | 1.31, 1.36, 1.26 | 1.44, 1.61, 1.36 |
| The studio's fetchers beside 32 homes | 1.30, 1.29, 1.29 | 1.32, 1.29, 1.32 |
| The sharer behind NAT | 1.29, 1.32, 1.32 | 1.30, 1.33, 1.35 |

So only suppliers and the indirect devices that feed them have it, and a group without indirect devices runs as before. The simulator gives `firewalls` 1.185 either way (seeds 1000 to 1003).
The final rules ran once on real daemons, together with the source's limit of the next section, and had 1.22 for seed 1002.

## The duplicates of a sharer

A real sharer that is alone in its site sends 1.3 to 1.4 copies, and its crowd's ratio is the same number. The simulator shows 1.0. Reverse dials are not the cause: they only let all 24 importers reach it.

A trace of each piece of 1,099 showed it. After 9 s the sharer had handed 578 pieces to its lanes, of which its uplink could have carried 340. After about 27 s it had no first copy left for most stripes, and
offered whatever its importers lacked. They claimed 300 pieces again, which were still in its own queue, and which then shared the uplink with their duplicates.

The runs below have an adaptive limit on the source's pieces in flight, because its importers confirm each piece. [The rule in use](source-flight-limit.md#held-duplicates) needs only the confirmations. One run each, on 6 cores of a loaded host.

| Build | Last fetcher | Sharer's copies |
|---|---|---|
| The limit alone | 1.31, 1.37, 1.35 | 1.3, 1.39, 1.38 |
| It forgets an unconfirmed piece after 10 s instead of 2, and starts closed beside players | 1.36 | 1.3 |
| No offer but a first copy while over 10 pieces are unconfirmed | **1.15** | 1.1 |
| That, only for first copies, and only while they are confirmed at 75% of their peak rate | 1.33 on saturated cores; 1.34 | 1.07; 1.37 |

Without the condition on the rate, frozen importers hold the source up: simulated `frozen` went from 1.25 to 1.63, and with it to 1.22. With it, one of two real runs still had all its duplicates, and the reason was not traced.
My guess is that a burst of confirmations raises the peak. The last version took a restart during sealing to 1.18, where the limit alone had 1.41 and 1.29.

## Earlier results

Release builds without LTO on 6 cores of a heavily loaded host, one run for each cell. The seeds differ, so small differences mean nothing.

| Median, last fetcher | `3bc27e3`, seed 2 | Reverse dials (`2050a2a5`), seed 1 | All rules (`80799900`), seed 3 |
|---|---|---|---|
| 30 fetchers, the sharer behind NAT | 1.17, 1.18 | 1.30, 1.31 | 1.29, 1.30 |
| 30 fetchers, half of the machines behind firewalls | 2.08, 3.16 | 1.37, 1.71 | 1.23, 1.95 |

In the first row the sharer now sends 1.32 copies, against 1.07 when only its few gossip neighbours could reach it. A reachable sharer needed 1.29 at `8964bde`, so these
are probably its duplicates, but that control was not repeated. The simulator shows none.

| `bench.gateway --size-mb 150`: the part of the slower link | Both gateways | One is lost |
|---|---|---|
| Killed, seed 1 | 0.97 | 0.96 |
| Killed and silent, seed 2 | 0.91 | 0.71, which is 10 s more |

A silent gateway's forwarded links now close when the probe of the gateway itself times out, unless they have received data since their last activity check. So a congested probe ends no working transfer.
With five daemons of a debug build in namespaces on a loaded host, the other gateway had forwarded 1 MB after a median of 10.9 s without that rule (8 losses, 7.4 to 12.1), and 5.9 s with it (5 losses, 5.7 to 10.7).
The table above is from before it.

The probe's timeout cannot be shorter, since a home's router may queue for 2 s, and `TCP_USER_TIMEOUT` would have the same problem. But the answer of a second gateway passes the same queue. So when a transfer's data stops, both ends now
ask all their gateways, and give up on the one that is 1 s behind another. Before, only the end that had dialed knew which gateway forwarded the link.

| `bench.gateway --size-mb 80 --silent-loss`, seeds 1 to 3, side by side on a loaded host | The fetch, s | With both gateways, s |
|---|---|---|
| Before | 25.2, 31.6, 24.8 | 18.1, 18.5, 18.0 |
| **With the check** | 20.5, 20.5, 23.1 | 18.0, 19.4, 17.6 |

With the default of 280 MB on 6 cores of their own, the fetches had 98 to 99% of the link with both gateways, 96% in three runs with a kill, and 94% in one with a silent loss. On cores shared with builds they had 66 to 96%.

36 idle daemons sent 0.74 kB/s each at the median, against 0.80 at `3bc27e3`.

The fault test's `gateways` scenario passed with seed 1. With seed 2 it reported a crash: the tool had paused a daemon 0.2 ms after spawning it, before `setsid`, and that process died
of SIGHUP as the shell that had started the tool exited. No other check failed. [The tool is fixed](bugs/operations/fault-test-kills-paused-daemon.md).

## What remains

- A site with more indirect fetchers than direct machines is limited to their ratio. Direct machines of other sites could help, and do not.
- The coordinator introduces indirect fetchers to each other, since those behind one NAT do reach each other.
- The studio beside 32 homes has 1.29 against 1.20. Its sharer sent 1.2 to 1.5 copies, and it has not run with held duplicates.
- A gateway that goes silent costs a transfer 2.5 to 5 s. The check takes about 1.5 s of that, and the rest was not traced.
- A removed device is not forwarded, so its rescue needs a direct path or a gateway as its receiver.
- A gateway that may not dial into the studio would need the studio's machines to register too.
- A forwarded link moves to a direct route only when it closes or the source address changes.
- Nothing has run with hundreds of laptops on one gateway.

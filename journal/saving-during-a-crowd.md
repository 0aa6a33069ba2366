# Saving during a crowd

## Problem

On [500 machines](studio-of-500-machines.md), ten other shares were `saved` after 2.1 times their bound at the median, and 37 times at worst. The targets are 1.5 and 2.5.

## Cause

The records have the bytes from each sender in every 5 s. Eight of the ten sharers also fetched the cut, which had the higher priority.

| Share | Ratio | What the records show |
|---|---|---|
| 154 MB from a machine with 500 Mbit/s | 37 | Its receivers got 1 MB/s while the uplink carried 55, and under 1 MB/s while it carried 25 and was not full. A fast fetcher in the same segment waited as long as the replica |
| 314 and 330 MB | 4.6, 6.1 | The replica received 2 MB/s of 12, and for 20 s one of them 0.3 |
| 81 to 159 MB, from standard machines | 1.9 to 4.2 | Up to half of the uplink, since they count as small. Fetchers in other sites took up to half of that |
| Two sharers outside the crowd | 1.2, 1.9 | The second had three replicas in turn |

**A user's fetch took the replica's weight away.** A file's uploads have the highest class of its receivers. `Fetch` ranks above `Replica`, but only `Replica` had a least weight of 1/4. So one fetcher of a pending share lowered its weight beside
the cut to 1/64, which matches the rates above. The worst share missed the rule for small files by 3% of its size. This is inferred from the rates and the code, since the records have no weights.

**Members of the crowd imported stripes of the share.** Their downlinks gave it 1/64 too, and their uplinks passed nothing on. In the simulator, the sharer sent them up to 0.8 copies, of which the replica got none.

## The change

- While the log lists no other holder, a source's file has at least 1/4 of the weight of any other, whatever its receivers are. Beside a file that the device fetches, it has a weight of 1 for each neighbour, up to 8, divided by one more than the stripes
  that the device imports. The crowd pauses for it only while the device's own link has a queue, so a slow replica does not idle a fast uplink.
- A fetcher whose downlink a larger and much heavier file uses imports only if no other can.

The studio `sharing-members` has four such sharers among 28 fetchers. Cells are the median and the worst `saved`, for each seed.

| Simulated with near replicas, seeds 1 to 4 | `saved` | The cut's last fetcher |
|---|---|---|
| Neither rule | 2.5 / 3.6, 3.3 / 3.7, 1.4 / 3.3, 3.0 / 4.4 | 1.08 to 1.11 |
| Only the rule for importers | 2.0 / 3.6, 3.3 / 3.8, 1.5 / 3.2, 3.2 / 4.5 | 1.07 to 1.10 |
| Only the weight | 1.5 / 2.4, 1.4 / 1.7, 1.3 / 1.6, 1.4 / 2.6 | 1.10 to 1.12 |
| Both | 1.4 / 1.9, 1.4 / 1.4, 1.3 / 1.4, 1.3 / 2.3 | 1.10 to 1.11 |

Those runs used [this patch](save-nearby-crowd-sim.patch). They and the next table had a weight of 8 for any number of neighbours. The real daemons of each case ran at the same time on a host with 32 cores, which `sharing-members` kept 71 to 82% busy.

| Real daemons | Measure | `8964bde` | Without the rules | With them |
|---|---|---|---|---|
| `sharing-members`, seeds 11 to 13 | `saved` | 1.4 / 3.7, 3.4 / 4.3, 3.4 / 4.6 | 3.4 / 4.2, 3.2 / 4.0, 1.7 / 3.4 | 2.0 / 2.9, 1.7 / 2.9, 1.9 / 2.3 |
| | The cut's last fetcher | 1.12, 1.13, 1.11 | 1.13, 1.13, 1.13 | **1.20**, 1.12, 1.12 |
| `narrow-replicas`, likewise | The cut's last fetcher | 1.29, 1.54, 1.93 | 1.11, 1.16, 1.16 | 1.19, 1.10, 1.13 |
| `busy-members`, seeds 11 and 12 | The worst `saved`; the cut's last fetcher | | 3.9, 3.9; 1.16, 1.16 | 2.3, 3.1; 1.18, 1.19 |
| `busy_replicas crowd --size-mb 32 --share-count 12`, three runs | The worst `saved` | 1.6, 2.4, 1.7 | 2.8, 2.3, 6.9 | 2.3, 2.4, 2.0 |
| `overlapping`, seeds 11 and 12 | The last fetcher | | 1.23, 1.22 | 1.26, 1.19 |
| `narrow`; `flat-sites`; `studio-60`, seed 11 | The last standard fetcher | | 1.22; 1.17; 1.33 | 1.25; 1.16; **1.42** |

The final rule ran beside `1b2c978e` on six cores, 61 to 78% busy, with `--node-mbit-s 12 --size-mb 60` and new seeds.

| `sharing-members`, seeds 21 to 23 | `1b2c978e` | `4e8057b8` |
|---|---|---|
| `saved` | 3.1 / 3.6, 1.4 / 4.1, 3.4 / 3.6 | 1.4 / 2.2, 1.3 / 1.4, 1.4 / 1.7 |
| The cut: median / last | 1.09 / 1.11, 1.10 / 1.13, 1.09 / 1.12 | 1.14 / **1.16**, 1.11 / 1.12, 1.12 / 1.14 |
| The fetches of the other shares: median / last | 1.10 / 3.7, 1.13 / 3.7, 1.10 / 3.5 | 1.27 / **4.3**, 1.29 / 1.4, 1.14 / 2.7 |

**The cut pays 1 to 5% at the median,** in a crowd in which one member in seven shares a third of its size.

## Failures and wrong guesses

- The earlier guess was the weight of 1/4, which allows a ratio of 5. It did not explain 37.
- **A fixed weight of 8 starved a site of two.** In the simulated `dozen-working-day`, the sharer's only neighbour needed 1.59 times its bound instead of 1.15, which the scenario's test caught. The weight now follows the number of neighbours.
  That scenario has the same ratios as before, for the cut and for `saved`.
- A weight of 1 for every importer left the worst of 40 nodes at 1.9 to 3.2, since most members of a small site import.
- The condition on the device's own queue showed no effect in `sharing-members`, whose links are all equal. It is kept for fast sharers (reasoned).

## What remains

- Repeat the 500 machines. Their worst share cannot be under 5 on a standard replica, since its bound assumes a fast one, and an idle device has no learned rate.
- A fetcher in another site takes up to half of the first copies, and the replica gets those back at a sixteenth of the weight of the site's link. That caused the worst simulated ratios. A source could give its first copies to a near replica.
- The outliers of `busy_replicas crowd` did not recur in three traced runs. In the one that was read, the slowest saves had the cut's sharer as their replica, whose claims wait in the queue of its uplink. Uploads should count as load in its report.
  Nothing here addresses that, so the better worst case above may be chance.

# What an unconfirmed entry may do to a file

## Problem

[The removal rule](removal.md) gave each unconfirmed entry "the effect that is safe in both cases", and counted a live file as safe.
It is not. On real daemons a removed laptop retracted `EP101.mov` and shared another through one lagging device. `fetch EP101.mov`
said "Verified", subscriptions delivered it, and nothing marked it. The same laptop's retraction made a seeder delete the last copy of a
file, and its uploads made two devices pin void shares for good. The fold was right each time; its consumers asked only for the state.

Alternatives in this entry were reasoned, not built, unless it says otherwise.

## Names and deliveries

| Option | Verdict |
|---|---|
| A further `FileState` | Every test of `Live` in durability would need it too, and one omission would stop a repair |
| Hide unconfirmed shares | An honest, saved share would vanish, which I13 forbids |
| Let a valid file win the name | The thief retracts the valid one first. Or it retracts the newer of two cuts, and so chooses the older |
| **Keep the state, mark the file, and refuse every name that the mark touches** | Chosen. A thief can block names until `reject`, but choose no bytes |

The marks are computed with the cached shards, so `status` counts them without a scan of the log.

A check when the name is resolved does not suffice. The lagging device is the one that resolves the name while the share looks valid,
and it learns of the removal during the download. So a fetch remembers whether its user gave the full ID, and is checked until its publication.
The web page always sends full IDs, which its user never typed, so it adds `requires_confirmation`. A subscription's job goes back to `queued`
instead of failing: failed jobs are pruned, and a handled file never gets another.

An unconfirmed `Grant` would deliver a valid file to a later member's subscription. It is treated like an unconfirmed share, on the devices
that have no other key.

### Two wrong first versions

The author of the fault test found both by reading, and a run then showed the second 9 times.

- **The digest.** I left the mark out of `index_digest`, to keep it equal to that of `3583b36`. But equal digests promise equal lists,
  and `confirm` changed the list and not the digest. It now has one bit that is 0 for every other file, so the two builds differ only while their lists do.
- **A name that the log has forgotten.** A device's own retraction compacts the `Share`, name included. I accepted the 3 s until a holder
  republishes it, but with the holders offline the name resolved to the other file for ever. Refusing all names while any such retraction exists would
  let a thief stop the group with one entry. Instead every device remembers for an hour what it has compacted, refuses those names if the retraction
  is not valid, and republishes the entries in its turn. It does so only for valid shares, since a `Preserve` is permanent and a thief
  can sign any number of others. What remains: a device that never had the `Share`, or has restarted, does not know the name until some `Preserve` arrives.

## Cache after a retraction

Checking the validity of the retraction before deleting fixes only half of the finding. The other device had not seen the removal, so to it the
retraction was valid. No check can help there, so a complete cached copy gets the same grace period and retained entries as a pin, and is the first to be evicted.
Once the device knows that the retraction is not valid, the copy is protected until the share is republished. An unfinished copy is still deleted at once: it cannot restore a file.

800 seeders that each republish a share would add 800 permanent entries. Pins go first, after 3 s. The others take turns as for a `Rekey`, doubling every 5 s.
With one running holder and four seeders, the test counts one `Preserve`.

## Rescue

| Bound on unconfirmed bytes | Verdict |
|---|---|
| A counter on each receiver | 2,000 receivers multiply it, and a restart resets it |
| The member's shares that have holders | Concurrent uploads all pass before any holder is listed |
| A prefix of the member's shares by ID | The thief adds shares that sort earlier, after each upload |
| **Held shares first, then the others by ID** | Chosen. It is a function of the log, and is checked again before the commit |

The 200 GB are a judgement: two files of 80 GB, with slack. A share that already has a current holder is always accepted, since it may be saved.
Devices that have not seen the removal still accept anything, and a device that lags behind the holdings can exceed the bound by what it has missed.

Void shares were first refused altogether. The fault test then saved a share on two storage devices, removed both, and rejected it before either had
uploaded it: `restore` found its copy a second before the machines were erased. A void share is now taken from a device of another member, which can
have it only because it accepted the share, under a bound of its own. A rejected laptop still gets no pin, and two colluding ones get 200 GB each.

## Recovery

Pins move to storage devices, which may have joined after the share and lack its key. The retraction then drops the wraps from every log
but the holders' records, so neither side could recover alone.

| Option | Verdict |
|---|---|
| Keep the pins on key holders | It undoes placement, and laptops leave |
| Every device keeps compacted entries for the grace period | Memory on 2,000 devices, and one that slept through the share has none |
| Let the swarm serve retracted pins | It serves files, not purposes, so a device with an old index could fetch them too |
| **Ask every device for the entries, and read the pieces on a connection of their own** | Chosen. It reuses the stream of a rescue, and `3583b36` just closes it |

The search asks all devices, also if this one has a match, since another may hold a later file of the same name. By its request interval that takes 20 s for
2,000 devices, plus 10 s if one does not answer; it was run only with four.

My first version reused the reservation of a fetch, which includes a copy, and I took that for harmless. The fault test failed 60 recoveries on a device with
a quota of 8 MB. A recovery now reserves only its output.

## Records

`load_json_record` skipped whatever it could not read, so that one bad file could not stop the daemon. Both extremes are wrong. A record that
cannot be read is intact, and its ID would be reused and its file replaced, so the daemon refuses to start. One that cannot be decoded is lost anyway,
and a storage device should not take its pins offline for it, so it moves to `damaged/`, which `status` and `doctor` report.

Telling a torn append from damage showed another fault. If power loss leaves zeros in place of an append, they also replace its leading line break,
and the reader dropped the complete record before them.

## The mtime of a directory

A directory's digest covers its mtime, so the mtime was set after the job's record, and the fault test lost it in 1 of 5,367 outputs. Setting it before
the record would fail the verification after a crash. It is now a second recorded step, as the manifest already was.

## An offer without its share

A device with the `Offer` and the sharer's removal, but not the `Share`, reported a saved file as unavailable. Waiting for ever would stall a crowd
for each share that a removal really did interrupt. A fetch now waits while a holder is listed, which proves that a `Share` exists, and otherwise for the 30 s of P1.
A device that is cut off for longer still exits 6.

## Checks

One build switched off six mechanisms: the grace period of cache, the check before a publication, the remembered names, the wait for a `Share`, the refusal
of void uploads and the subscription's wait. Eight tests failed, at least one for each. The 200 GB bound is tested only in the log, with a smaller limit.

# Key epochs

## Problem

A file key must reach exactly the devices that are current in the sharer's view: no later joiner and no removed device. Admissions,
removals and shares happen on both sides of a partition, with no admin online. There are 2,000 devices and 50,000 files, and a wrap
with its recipient takes 114 bytes.

## Options

| Option | Per share | Per removal | Verdict |
|---|---|---|---|
| Wrap each file key to each device (computed) | 228 kB | 0 | 11 GB of log |
| A key tree with ordered commits, as in MLS (reasoned) | 114 B | Logarithmic | Needs one total order, which a partition does not give |
| Chained epochs, and one `Rekey` wrapped to every device (computed) | 114 B | 228 kB | The starting design. `Rekey` is never compacted, and at 10,000 devices one entry exceeds the 1 MiB message limit |
| **Chained epochs, and `Rekey` in subgroups of 64** (measured) | 114 B | 12 to 16 kB, after a first one of full size | Chosen |

Subgroups are a two-level case of the key tree model, whose optimal shapes have a small branching degree (abstract of Graham, Li and Yao,
"Optimal Tree Structures for Group Key Management with Batch Updates"). They needed no new entry kind: a subgroup is a `Rekey` with
direct wraps, and the group epoch is a `Rekey` wrapped under the subgroups. Epoch wraps are symmetric, so an author reuses only the
subgroups that it can open. Each device that rekeys pays the full size once.

Inserting an epoch only adds a node to a graph. Which epochs are clean, and whom they cover, is computed when the device next wraps
a key, and cached until membership changes. A device set stored with each epoch would have to be updated in all descendants
whenever a new device inherits a key.

## Holes found while designing

Each has a test in `crates/reelswarm-log/tests/log/keys.rs`. The first two were planted again to check that their tests fail.

1. **A removal can overtake its admission.** A sharer that has the removal of a device but not its admission does not know which epochs the
   device inherited. `Remove` now lists them.
2. **A replayed join request hid an epoch's creator.** My first version took the creator from the request's inviter, because the
   root key is not a device. A removed device could reuse an admin's request with an epoch key of its own, and that epoch looked clean.
   The inviter now counts only if the root key signed.
3. **A removed device could invalidate every new epoch** by claiming to pass its key to a void sibling. Such claims are now ignored:
   if the device really had the key, the epoch is not clean anyway.
4. **A member's new device missed directly wrapped files.** Giving it the inviter's agreement key would make it impossible to remove.
   `Admit` carries those file keys instead.

The secrecy tests do not use `Keyring`. They try a device's key, and every key that results, on every wrap in the history.

## Cost of years

Measured with `reference_index generate --file-count 0 --replacement-count 2000`: every one of 2,000 devices replaced once on
average, which is five years at 400 a year. One generated history, on a busy 2-core machine.

| | 10 replacements | 2,000 replacements |
|---|---|---|
| `Admit` | 1.3 MB | 14.5 MB |
| `Remove` | 9 kB | 1.4 MB |
| `Rekey` | 0.3 MB | 32.4 MB (456 MB without subgroups, computed) |
| The admin derives all its epoch keys | 10 to 15 ms CPU | 330 to 460 ms CPU |

That is 24 kB for each replacement, or about 10 MB a year, **with no bound**. Added to the reference index it would pass 128 MB of memory
within about three years. I had not expected `Admit` to matter: a device collects one directly wrapped key each time its subgroup is replaced,
and passes them all to its successor. Not tried: a third tree level, short references to recipients, passing on only the epochs
that live files need, and keeping old epochs on disk only.

## A deeper tree

Subgroups of 64 cost 64 direct wraps and one epoch wrap for every subgroup at each removal. `Rekey`s now form a tree of degree 16. It is
built by joining the smallest reusable subtrees first, so no device stores its shape. The format did not change. No other degree was tried.

| 2,000 devices and 1,000 replacements, one generated history | Subgroups of 64 | Degree 16 |
|---|---|---|
| `Rekey` | 16.6 MB | 6.1 MB |
| `Admit` and `Remove` | 7.0 MB | 3.9 MB |

A replacement now costs about 9 kB with its `Finalize`, or under 4 MB a year at 400 a year. That is still not a bound. An old epoch cannot be dropped, because a
laptop may return with a share that is wrapped under it.

## Limits

- A sharer that has not seen a removal wraps for the removed device. No design that shares during a partition avoids that.
- A current device can publish wraps that do not contain the key. That denies access and reveals nothing.
- A new device inherits at most 1,024 epoch keys and 512 directly wrapped file keys. Other files need `reshare`.
- A removal keeps the admissions that the admin has seen. After removing a stolen device, check its member's other devices.

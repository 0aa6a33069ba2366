# Version links

## Problem

`versions` and `fetch --latest` need a link from a share to the one that it replaces. Four things constrain it:

- Released builds must keep one index with this one (I15).
- A retraction compacts a `Share`, and people retract middle versions all the time. The stack must not depend on whether that has happened (I2).
- Two devices of one member can replace the same file without seeing each other.
- Neither another member (P2) nor a removed device (I13) may choose which cut `--latest` delivers.

Only the chosen options were built. The others were rejected by reasoning, and two of them were then planted as bugs (see "Checks").

## Where the link is stored

| Option | Result |
|---|---|
| A new field of `Share` | Released builds reject the entry as not canonical |
| A new kind of entry | They relay it, but never compact it, and report that they need an upgrade. It could also arrive after its `Share`, and `--latest` would meanwhile give the old cut |
| A tag | They show it to users |
| An epoch wrap | They would wait for an epoch that does not exist, and issue no receipt |
| **A direct wrap to a key of small order** | Ignored like the file record. It arrives, is preserved and is compacted with its entry |

It costs 114 bytes for each later version. The file record could use all 32 wraps, so its limit fell from 2,544 to 2,464 bytes. No release has records; a longer
one from an unreleased build is dropped with a warning. A link cannot be added to an existing share.

## What the link says

| Option | Result |
|---|---|
| The ID of the replaced file | Retracting version 2 separates 1 from 3, and `fetch v1 --latest` then returns version 1 |
| The first version and a number | Survives compaction and excludes cycles. But after a fork the longer branch silently wins, although the other may be the newer cut |
| **The same, and 4 bytes for each of 16 ancestors** | A fork stays ambiguous across retracted versions. It fills the 80 bytes of one wrap |

A version more than 16 numbers behind counts as replaced. The alternative, calling it a fork, would break the common case in which version 1 is kept and
the next twenty are retracted. The price is that a branch that falls that far behind loses without a decision. Before that, only a retraction ends a fork.

A stack's key includes the sharer's member, so a forged link lands in the forger's own stack, and the fold needs no rule to refuse it. A collision of the
4-byte references can likewise only confuse the sharer's own stack. An unconfirmed version replaces nothing, so a removed device gains nothing from one either.

An offered version is the latest at once, because the crowd fetches during sealing. If its sharer dies, `--latest` waits until that device returns or a
sibling retracts the offer. It never falls back to the old cut.

A watch stores the first version of each item, not its last share, whose link is gone once it is retracted.

## Query cost

Each of the 256 cached shards has a sorted list of its links, read from the end of each entry without decoding it. In an unoptimized build on a loaded
2-core machine, with 50,000 files of which four fifths are linked (median and maximum of 51 queries):

| Query | Time |
|---|---|
| A stack of 5 | 0.12 ms, 0.46 ms |
| A stack of 1,000 | 17 ms, 31 ms |
| For comparison, resolving a name (once) | 85 ms |

An optimized build was not measured.

## Checks

| Planted bug | Failing tests of `reelswarm-log` |
|---|---|
| A stack ignores the member | 1 |
| An unconfirmed version can be the latest | 3 |
| A wrongly compacted `Share` is ignored | 1 |
| No rule for versions more than 16 behind | 1 |
| The highest number wins | 2. The fault simulator also fails 4 of the seeds 6 to 45 |
| Only the replaced file is read, not its ancestors | 2 |

Seeds 0 to 59 of the fault simulator pass, with 117 linked shares and 21 fetches refused for a fork. None of their fetches met an unconfirmed version, and a
run of seeds 0 to 11, limited to 80 s, reported neither of the last two bugs. The property test covers those cases.

# The read-only mount

## Problem

Editing software opens paths, and stores them in its projects. `play` gives an address that changes with each restart, downloads again on each read, and cannot
serve a frame sequence. The targets are a first byte in 0.5 s, 90% of the link for a sequential read, no traffic for a second read, and a listing of 50,000 files in 2 s.

## The process

The daemon aborts on a panic and restarts for upgrades, so the mount is a process of its own, with three routes. It skips the client's version check, or an upgrade of
the daemon would end it. The daemon's `RangeReader` authenticates the pieces, and `run_while_readable` is the one rule for when a player or a mount loses a file.

Each open asks the daemon, also for cached content. That one request applies I4 after a sleep, refuses the daemon's own reads, and writes the audit record. The alternative,
a flag in the feed that says whether the index is fresh, has a race after every wake.

`fuser` 0.23 needs no libfuse on either system. Its `AutoUnmount` needs `fusermount3` 3.15 for an ordinary user, and Debian 12 has 3.14, so a killed mount stays until the next start removes it.

## Paths

| Option | Verdict |
|---|---|
| `<name>`, or a link to the latest version | A timeline would relink to another cut without a sign |
| `<ID> <name>`, one flat entry | The quickest listing. But it sorts by ID, and changes the clip's name, by which editing software matches reels and sidecars |
| **`<name> [<ID>]/<name>`** | Chosen. It costs a directory for each file |

A name with `/` appears twice: its directories file it in the show's tree, and the path ends with the whole name. An outer directory that looks like one with an ID gets a `_`, so no
name can add an item to another share.

Twelve digits are 48 bits, and a sharer can find two IDs with one prefix in about 2^24 attempts. Both files would be its own, under one name. A running mount remembers
the first; a later mount cannot know.

## The cache

| Option | Verdict |
|---|---|
| A partial sealed copy in the store | Not built. It would survive the mount and could serve peers. But the ledger reserves a copy's whole size, and a copy cannot drop single pieces |
| The sharer's ciphertext, kept by the mount | The file keys would have to cross the API, and a retraction would have to reach a cache whose process is not running |
| **Blocks of 128 KiB, each under a random key, in a file without a name** | Chosen. No nonce is managed, forgetting a block erases it, and a crash leaves nothing. A damaged or reused slot fails its tag and is downloaded again. A new mount starts empty |

## Read-ahead and priority

A directory's files follow each other in its stream, so runs are tracked in the offsets of the share, and a frame sequence needs no rule of its own. A read of one block
requests only that. The read-ahead is then four times the run, up to 64 MiB, and from 8 MiB on one request covers the rest of the share.

The plan was to give a long sequential read the class `Playback`, with a rate cap. But `cp` is such a read too, and within the cap it would outrank a crowd. A starved player and
`cp` both wait all the time, so their pace does not tell them apart either. A run therefore ranks as a fetch, and a shorter read below one: in the default class, an indexer's small files would get
eight times the weight of a large cut. The cost is that a timeline has no precedence while a crowd uses the same links. That has not been measured.

## Speed

`bench.mount --size-mb 500` on a gigabit link, one run each, on six cores of a virtual machine that lost a third of its time to other tenants. A `fetch` got 0.77 of the link there.

| Step, each added to those above | Part of the link: file; frames | CPU s per GB: mount; daemon | Second read, MB/s |
|---|---|---|---|
| Each block and each piece on a blocking thread | 0.41; 0.39 | 14.3; 15.0 | 179 |
| The cache on its caller's thread, and present pieces decrypted in batches of 1 MiB | 0.62; 0.57 | 6.7; 8.3 | 369 |
| No duplicate downloads | 0.71; 0.70 | 4.7; 5.9 | 417 |

A profile of the first step had a quarter of all samples in waking threads, and 4% in AES. The duplicates showed as 133 MB on the link during one second read. A read at
the front of a run had seen its block as absent, and then the download as already past it, so it started another. Requests that the kernel had reordered did the same.

On an idle machine the same code fills a gigabit link. [Performance](../docs/performance-versions.md#the-mount) has those figures, with two misses:

- **A first walk of 50,000 files takes 7 s.** Directories need no `opendir`, listings carry their attributes, and the session's thread answers them itself. That leaves two requests for each file's
  directory, the listing and its end: 101,206 in all, at about 60 µs each. They are mostly wakeups. On the busy machine, an earlier walk took 45 s, and one with `find` and the mount on one core 5.8 s.
  Only the flat layout would avoid them, and paths cannot change after a release.
- **At a round trip of 100 ms, a read of 250 MB gets 0.76 to 0.80 of the link,** which is 5 to 7 s lost. The first requests of a run follow each other, so each costs a round trip, but that explains
  only about 2 s. The rest has not been traced, and no `fetch` ran on that link for comparison.

## Evidence

| Check | Result |
|---|---|
| The three scenarios of `tests/scenarios/mount`, five runs each, at a load average of 100 to 230 | All passed |
| An ordinary user through `fusermount3` 3.14, once | Mounts, reads, replaces a killed mount and unmounts. Root gets `EACCES` |
| 32 threads with random ranges and frames, without a disk cache, and `mmap`, once | No wrong byte. Peak RSS was 98 MB |
| Fault test, `mounts`, seeds 1 and 2, debug builds, 8 daemons for 150 s each | 78 faults, 12 killed mounts, 2,419 complete reads under load, and 40 descriptors that a retraction ended: no violation |

Seed 1 ran before the two later steps of the first table. The author of the mount also wrote these checks.

## An independent test

An independent test found no wrong byte, and these bugs. Each script in `tests/scenarios/mount` failed before its fix.

| Bug | Cause | Fix | Script |
|---|---|---|---|
| `share --follow-links` published a project's names to the whole group | Only the open of a file was refused, and the listing is sent before that | Each followed link is compared with the mount points | `gives_no_name_to_another_audience` |
| Any share did so if the mount point had a backslash, a tab or invalid UTF-8. A killed mount there could not be replaced | Only `\040` in the table of mounts was decoded | All octal escapes are, as bytes | The same |
| An open directory kept its names after a retraction | Only the inodes of files were invalidated | Listed directories are too | The same |
| After a rollback of the daemon, retracted names and open files stayed for good | The feed's unknown route counted as a restart | Every final error empties the mount | `outlives_a_replaced_daemon` |
| A read failed while its pieces arrived | The 30 s were for a whole block and those before it | They start again with any bytes | `slow_read_does_not_time_out` |
| A seek beside a crowd failed | The read-ahead of a run that had been read within 500 ms stayed, and was served first | A read that has waited 2 s ends such runs | `seek_is_not_starved_by_read_ahead` |
| `nohup` had no effect, and the end of a lazily unmounted process removed its successor | The handler replaced `SIG_IGN`, and `fuser` unmounts by path | The inherited action and the device number are checked | `ends_only_its_own_mount` |

The seek was found beside four fetchers on links of 16 Mbit/s, where the mount gets about 60 kB/s, or 1/32. The timeout was the first guess at its cause, and that fix changed nothing
there: 2 MB arrived during the failed read, but not its own pieces. Two reads of 500 kB now take 8 and 18 s (debug build, one run).

The script of the slow read first shaped the link to 32 kbit/s. With a queue of 2 s, two of eight runs got no piece for 30 s; that was not traced. With `lan_rate_limit`,
the pieces of eight runs were at most 6 s apart, and the unfixed mount still fails.

The refusal of links hid the mount's refusal of the daemon's own opens from `shows_only_readable_files`, which now reaches that through an overlay.

Nothing failed with files of `62e5c46` and `8964bde`, a restored or re-initialised daemon, a full volume, colliding and imitating names, unconfirmed files, a removal from a project, `adopt`, `discard`, `restore`,
or a mapping of a retracted file. The ffmpeg scenario needs 30 CPU seconds, and took 35 s on one core. Its limit is 400 s, and a restart of its daemon takes 1.1 s of the mount's 30.

## What remains

- macOS has never run. macFUSE accepts no invalidations, so there the mount uses direct I/O, and its entries expire after a second. There is no NFS backend for macOS before 27.
- The cache gives way only by the free space that it sees. The ledger can refuse a fetch that would fit without it: `xfail_cache_gives_way_to_a_fetch`. A fix needs a request from the daemon to each mount, and a ledger that waits for its answer.
- The daemon sends whole pieces, so a read still fails if one piece takes 30 s.
- A file that is still being sealed is not shown, because its share can fail.
- A walk of the whole mount downloads the listing of every shared directory.
- A retraction is noticed within five times the daemon's scan of the catalog. A `Grant` or a change of membership makes that scan unwrap every key again.

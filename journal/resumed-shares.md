# Shares that resume

## The problem

Any restart of the sharer during sealing, even a clean one, abandoned the share. Every fetch failed and deleted its pieces, and a crowd whose sharer restarted at 70% took
1.9 times its bound. A piece's nonce is its index. Pieces were sent at once but recorded only at a checkpoint, so the next process did not know which nonces it had used (I8).

## Options

| Option | Result |
|---|---|
| A fresh nonce or key for each process | Fetchers of `8964bde` derive the nonce from the index |
| No journal: trust the inode and the ctime, and seal again | Free, but unsafe after one fault. ext4 can store an overwrite and lose its ctime in a power loss, and a drive can return other bytes |
| Hashes without a sync, and a durable range of reserved indexes | Safe after a crash. After a power loss, the range has only the ctime again |
| Ask the peers which pieces they have | Silence proves nothing |
| A journal file of ciphertext hashes, and a trailer for the digest and the record | A new format, and a restore of that file alone has no sign |
| Hash the whole source before sealing it | No memory, but a second read and hash of every byte, always. Not built |
| **Plaintext hashes in the entry database, committed before the release** | Chosen |

The database already has atomic commits, checksums and the detection of restores. The plaintext's hash exists anyway for the digest, and a resumed pass compares it without
encrypting a stored piece. No trailer is needed: the digest and a directory's record are functions of the pieces, and the fingerprint covers a file's record. The intent has no
description, link or audience, because `FinishShare` takes them from the `Offer`. Two `Share` entries with equal content do not conflict, so a rollback that repeats one is harmless.

Three further rules came from asking what one fault can do:

- **An undetected rollback** shortens the journal. So a new process also demands a local volume and the same ctime, and writes no recipes, whose matcher is not deterministic.
  Within one process the journal cannot go back, so an outage of a volume is survived on any file system.
- **A power loss can change a fresh export** and keep its size and times. The unsealed part would then be shared with other bytes, and no hash would object. So the daemon syncs the
  source in the background, and until then requires the same mount. The `seals` fault test has ended both ways in that case.
- **A share mixes no versions,** so a later pass reads the whole source. It seals the missing pieces first, and the crowd downloads them during the comparison.

Shares below 8 MiB have no journal. It would add three commits and a sync to each, to protect some milliseconds.

## Measurements

Medians of three alternating runs with their ranges, on an idle machine with 32 cores; every output was verified. The baseline, `11b25237`, is that of the second series.
The first version, `5d6d0db9`, had a window of 64 MiB and woke a thread for each freed slot. The second has 32 MiB, wakes after an eighth of it, and hashes ahead while a commit takes over 20 ms.
Those three changes were measured only together.

| Run | Without a journal | First version | Second version |
|---|---|---|---|
| 18 fetchers at 20 Mbit/s, restart at 70% of the bound: last (target 1.35). SIGTERM; SIGKILL for the first version | 1.96 (1.91–1.97), and every fetch fails once | 1.30 (1.29–1.31) | 1.33 (1.29–1.34) |
| `bench.one_to_one --prefault --no-replica`, 2 GB, tmpfs, 4 cores: s | 2.50 (2.47–2.62) | 3.27 (2.93–4.07) | 2.62 (2.51–2.63) |
| The sharer's CPU s/GB | 2.39 (2.35–2.49) | 3.40 (3.15–4.23) | 2.56 (2.54–2.80) |
| Its peak RSS, MB | 86 | 162 | 125 |
| The same on ext4, 8 cores: s | 2.78 (2.53–3.29) | 2.86 (2.70–4.49) | 2.66 (2.48–2.77) |
| `--link 1g`, 1 GB on ext4: ratio | 1.008 (1.007–1.008) | 1.009 (1.007–1.126) | 1.008 (1.007–1.009) |
| The same with 10 MB, which shows the first piece: ms | 129 (126–134) | 142 (142–201) | 151 (136–152) |
| `bench.flash_crowd`, 6 fetchers at 1 Gbit/s, 1,250 MB, disks of 250 MB/s: p50 | 1.046 (1.022–1.053) | 1.047 (1.023–1.051) | 1.027 (1.024–1.038) |
| Last | 1.145 (1.116–1.193) | 1.134 (1.130–1.144) | 1.124 (1.119–1.128) |
| 600 MB, disks of 100 MB/s: p50 | 1.52 (1.51–1.60) | **1.74** (1.73–1.74) | **1.69** (1.69–1.70) |
| Last | 3.39 (3.34–3.41) | **4.21** (4.16–4.23) | **4.34** (4.32–4.34) |

## Wrong guesses

- That a larger window is only memory. The first version cost the sharer 40% more CPU time.
- That the window starved the crowd on disks of 100 MB/s. Hashing ahead removes that limit, and gained 0.05 at the median and nothing for the last. The source of that run
  is as slow as the store, so sealing never has a lead, and the delay of each commit behind a checkpoint of 64 MiB is probably exposed. That would explain 0.9 s at the median, but not 4.8 s for the last fetcher.

## Checked by a second reading

These ran on real daemons, with a kill or a stop during sealing. None gave a wrong byte, a key to an outsider or a share that hung.

| While the daemon is down | Result |
|---|---|
| The source is replaced or recreated with its size and mtime, becomes a FIFO, or its parent is renamed, also behind a link | The share fails, and the fetch exits 6 |
| In a directory, two files swap their names, or one is edited with its mtime restored | The same |
| The database is deleted | The same. So it is when a copy of the data directory starts beside the original |
| The sharer's copy is deleted, truncated or has changed bytes; or four further kills follow | It resumes, and the output equals the source |
| One member joins, and another joins and is removed; likewise in a project | Only the first can fetch |

Two end-to-end tests had been adapted by changing or deleting the source, which moved them from the path of an abandoned offer to that of a resumed share. They now cover both.
No run observed ciphertext on the wire, so the rule for nonces was checked only by reading.

## What remains

- The median's loss on disks that are slower than the link. Smaller checkpoints during sealing would shorten each commit. [A later entry](lane-threads.md) explains the last fetcher's loss, and has the studio case `sharer-restart-sealing`.
- The last check of a resumed share waits for the reread. With a source that is not cached and not faster than the link, that is the time of the part that was sealed before.
- Sources on NFS, SMB and exFAT do not survive a restart. The journal would protect them against everything but an undetected rollback.
- A share whose sealing crashes the daemon would resume at each start.
- The fault simulator resumes seals, but has run only the seeds of its short test with them.
- Nothing was run on macOS, where each commit is an `F_FULLFSYNC`. There are at most 20 a second once sealing has run for a second, or one for each 8 MiB.

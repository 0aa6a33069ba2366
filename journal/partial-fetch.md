# Fetching some items of a directory

## Problem

One clip of a card cost the whole card. P4 needs a digest for what is written, and a share had only that of its whole stream. New digests must not delay the start of
a share, and `3583b36` must still fetch it (I15).

## Where the digests are

Only the last option was built.

| Option | Result |
|---|---|
| In the listing | The sharer would read the whole card before its first piece, and earlier builds refuse another version of the listing |
| After the last file | Earlier builds refuse a stream that is longer than its listing says |
| In the `Share`'s file record | It holds fewer than 80 digests |
| A listed file that sorts last | Its name would need bytes that some volumes refuse |
| **A listed file whose pieces are sealed last** | One piece of zeros on each side keeps the listing and other files out of those pieces. It costs two pieces, and `3583b36` writes it as a hidden file |

The `Share`'s record is the hash of the listing and the digests. It binds them to the log, and tells a new share from one in which an earlier build has shared an
unpacked, stale table again.

A plain BLAKE3 hash of each file needs its bytes in order, but pieces are sealed in parallel, and out of order for players. A digest therefore combines one hash for
each piece that the file overlaps. For a piece inside one file, that is the chaining value that the sharer computes anyway.

## How the selection is written

| Option | Result |
|---|---|
| A `PlaintextCopy` that skips the other files | Not built. A piece at a boundary could not be sealed again from the output, so it would have to be kept as ciphertext. For every second frame of a sequence, that is most pieces |
| **A reader, as for playback, into a staging with its own listing** | Staging, cleanup, space and publication are those of a whole directory. Files grow from their start, so their lengths are the resume record. After a digest mismatch the fetch starts again, once. One thread decrypts and writes |

The fetch waits for the `Share` before it downloads, because only that says whether the table is valid. A share without digests passes through the same reader
whole, and needs no more space.

The ledger took the size of a file's first lease as that of any later sealed copy. A selection's lease is smaller, so a `seed` during its fetch would have been counted too low (I14).

## Measurements

| Case | Received over the clip's size |
|---|---|
| 2 MB of 6 MB, piece bytes | Under 1.05, which a test asserts |
| 300 kB of 3 MB, all bytes on the link (`bench.playback --scale tiny`, one run) | 1.18. The excess is 55 kB, and a piece has 16 KiB |

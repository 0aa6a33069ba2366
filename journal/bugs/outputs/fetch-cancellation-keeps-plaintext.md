# A cancelled fetch kept its plaintext while it was sealed into the cache

Found by a reader of the code.

## How it showed

With delayed writes to the store, the staging stayed for over 10 s. Tens of GB would take minutes.

## Cause

The promise both removes a staging within 10 s and reuses its pieces, and the second needs one pass over them.

## Fix

After 5 s of sealing, a single file on a local disk is unlinked, and the sealing continues from its descriptor.

## Other attempts and what remains

A time limit would discard most of a large download at each `--timeout`, so that a repeated command might never finish.
A directory can have more files than the daemon has descriptors, and FUSE and NFS keep a name for an open file, so those
stagings still stay until the sealing ends. `outputs/xfail_cancellation_deletes_plaintext_of_directory.py` shows that, and is
expected to fail.

## Test

The script, which fails without the fix, and now also requires that the next fetch reuses the pieces.
`pieces_of_an_unlinked_file_stay_readable`.

## Cost

A fetch to the same path that starts after the unlinking waits for the sealing. The volume is busy until then, and a
crash loses the pieces that are not sealed yet.

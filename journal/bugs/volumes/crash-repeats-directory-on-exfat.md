# A crash on exFAT delivered a directory twice

Found by the tests of clients.

## How it showed

The daemon was killed just after a directory had appeared. Its job failed with `output_exists`, and a subscription
fetched it again.

## Cause

The output had no record yet. Its digest was computed from the volume's own modes and times, which exFAT changes.

## Fix

If the digest of an existing directory differs, the retried job compares its items with the share.

## Test

The script, which needs exFAT.

## Cost

That comparison downloads the directory again, and waits for a seeder.

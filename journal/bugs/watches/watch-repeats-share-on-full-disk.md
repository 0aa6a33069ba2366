# A watch repeated a share on a full disk

## Found

By the tests of jobs, subscriptions and watches, with `watches/shares_once_on_full_disk.py`. While the
volume of the data directory was full, one export was shared at each retry.

## Cause

The share started before the state was written.

## Fix

The intent is stored first. If the file ID cannot be stored, the next run finds it in the log.

## Test

`share_starts_only_once_its_intent_is_stored`.
The script is `tests/scenarios/watches/shares_once_on_full_disk.py`, because it fills a real volume.

## Attempts and wrong guesses

None.

## Cost

Further writes of the state for each share. A watch shares nothing while it cannot write its state.

# `--mhl` rejected a card whose history lists `.fseventsd`

Found by the tests of the clients.

## How it showed

Every fetcher got exit 1 and no generation.

## Cause

Each path of a history had to exist, also those that a share always leaves out.

## Fix

System items may be missing.

## Test

The script, and its control.

## Cost

None.

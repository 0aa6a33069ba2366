# A watch and another machine's subscription formed a loop

## Found

By the tests of faults that users of similar tools have reported, with `reports_watch_subscription_loop.py`. One export
became 17 shares in 25 s.

## Cause

Only the rules of one device were compared.

## Fix

A watch holds an item whose mtime is the time of a share, and whose name has that time or is the name of that share of
another device.

## Test

`output_of_another_device_s_subscription_is_not_shared_again`.

## Attempts and wrong guesses

None.

## Cost

One scan of the index for each new export. An unchanged output that a user moves into a watched directory needs `touch`.

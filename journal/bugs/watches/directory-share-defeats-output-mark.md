# Any directory of the same time hid a retracted output

Found by a test that tried to break an earlier fix.

## How it showed

A watch published a subscription's retracted output if a directory had been shared within 2 s of it.

## Cause

A listed directory matched an item of any size, which then passed for a renamed copy.

## Fix

Only a listed file of the item's size exempts a marked item.

## Test

The script, and its control.

## Cost

A renamed output of a directory needs `touch` to be shared by a watch.

# `gc` deleted the last copy while a holder's drive was dead

Found by a test that tried to break an earlier fix.

## How it showed

One holder was lost, and the other's store had vanished while its daemon ran. `gc` on a third device freed the only
copy.

## Cause

A ping counted as a confirmation.

## Fix

Another device must also confirm its copy.

## Other attempts and what remains

Eviction still ranks by outages alone.

## Test

The script, and its control.

## Cost

`gc` asks one holder about each cached file.

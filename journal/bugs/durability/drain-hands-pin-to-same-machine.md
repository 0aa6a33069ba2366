# `drain` handed a pin to another daemon on the same machine

Found as a known issue of the README, which had no test.

## How it showed

`drain` said that the device could be retired. Retiring its machine left one copy, and one more failure lost the file.

## Cause

A successor only had to be on another machine than the remaining holders.

## Fix

A drain neither asks nor counts a daemon on its own machine. Nor does the handover of a retracted file. If the whole
group runs on one machine, each daemon still counts.

## Test

The script, which fails without the fix, and its control. `drain_hands_no_pin_to_a_daemon_on_its_own_machine`.

## Cost

A drain waits if only such a daemon has room. `unseed` still moves a pin to it.

# Pins of retracted files kept a volume full

Found by the review of the checks, in the simulators.

## How it showed

In the simulated years 0 and 36 at `79d07f7`, four volumes of groups without room stayed under 1% free for over 8 hours.
On real daemons, such a pin stayed on a full volume although another machine had room.

## Cause

Since `bugs/retention/full-volumes-end-all-retracted-pins.md`, only the sharer ends a retracted pin early, and such pins never moved
for lack of space. That this caused the simulator's results is not verified.

## Fix

They are handed over like the pins of live files, after those. A device that lacks space for such a pin does not confirm
it to another holder.

## Other attempts and what remains

Where no machine has room, the pin stays, as that of a live file does: the loss that an early end allowed is worse. The
simulators do not run the uploads of retracted files, so the fix does not change their results. The year's oracle also
expects any retracted pin to leave, even where no machine has room. It is unchanged, so `VolumeFull` can recur.

## Test

The script `retention/retracted_pin_leaves_full_volume`, which fails without the fix, and its control.
`pin_of_a_retracted_file_moves_for_lack_of_space`.

## Cost

An upload, and a reread on each remaining holder, for a file that ends within days.

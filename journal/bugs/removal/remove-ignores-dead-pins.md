# `remove` trusted the pins of dead holders

Found by the tests of the log.

## How it showed

Both pinned holders were lost, and the member with the only `seed` copy was removed without `--force`.

## Cause

The check skipped a file if the log listed two other pins, so that sleeping holders would not block the removal of a
device with cache.

## Fix

Every file that the removed devices hold needs a confirmation.

## Test

`removal_of_a_seeder_is_refused_while_no_pinned_holder_answers`.

## Cost

`remove` is refused while all other holders of a file that the target has cached are asleep.

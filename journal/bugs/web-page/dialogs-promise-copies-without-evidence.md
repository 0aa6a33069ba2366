# Confirm and Remove promised copies without evidence

## How it showed

Confirm said "it can be fetched" of a share that only the removed device had. Remove said "the group keeps" a file whose other holders were all off.

## Cause

The first sentence was fixed text. The second came from the index, which lists holders whether or not they run.

## Fix

Both dialogs ask the holders, with the survey that `remove` itself uses, and say whether one has confirmed its copy, whose devices are silent, or that there is none.

The answer is a request of its own. As a field of the preview, it would have delayed the forced removal of a stolen device by the timeout of each sleeping holder.

## Test

`test_confirmation_says_that_only_the_removed_device_has_the_share` and `test_removal_says_that_the_other_holders_are_off`.
`test_unconfirmed_share_is_marked_and_fetchable_only_after_its_confirmation` asserted the wrong sentence, and now expects "becomes an ordinary file".

# The page did not mark a former member everywhere

A new member can have the name of a removed one. Files marked the former one, but Voided shares, the Fetch dialog and the title of a subscription showed the bare name.
All four now use `formatSharer`. The first two ask `page/file-access`, and a rule has `is_sharer_removed`.

`test_confirmation_says_that_only_the_removed_device_has_the_share` and `test_rejection_stops_at_a_share_that_arrived_while_its_dialog_was_open` assert the marks.

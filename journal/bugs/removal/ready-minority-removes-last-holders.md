# An admin in the minority of a partition removes every holder of a saved file

Found by a test that tried to break an earlier fix.

## How it showed

Two of five running devices were cut off, one of them the only admin's. The other three saved a cut. The admin removed all
three without `--force`, and the cut was not listed after the heal.

## Cause

A device needs a quorum only after a start or a wake, and the checks cover only the files of its index.

## Fix

Every removal without `--force` pings devices until a quorum has answered: most devices, most storage devices, or 33 devices in most
sites, as after a start. It then loads the entries of each of those, and of each target that answers (`sync/synchronizer/catch_up.rs`).
Half of the devices suffice with the founder's, and so does any answer if only the targets are silent.

| Option | Result |
|---|---|
| A quorum of pings alone | Right after a heal every device answers, and the index is still stale. `8964bde` removed both holders in that window in 1 of 5 runs |
| A quorum only if a target is silent | Sufficient for the copies. A cut-off admin may itself have been removed, so the rule has no exception |
| A strict majority of devices | Only one side can have it, but it refuses every removal at night. Storage devices and the sample of sites avoid that |
| No tie-break | Broke the documented removal by the founder while two of four devices are off |
| Comparing index digests instead of catching up | Not built: they are rarely equal while a crowd announces its copies |

## What remains

The side with the quorum does not know the files that the other side has saved meanwhile, and cannot tell that side from sleeping
laptops. It can remove all their holders, one command at a time. Refusing a second silent target would refuse the ordinary removal of
two former editors, and admins would learn to pass `--force`. I ran that with four devices against three. With both holders removed, their third
member brought the entry after the heal, they uploaded their copies, and the admin fetched the file as an unconfirmed one. With all three removed, it had not arrived after 60 s.

## Cost

A small group in which most devices are off for good needs `--force` for the first removals. With a majority that answers, the added time is
one round trip to each voter.

## Test

`tests/scenarios/removal/ready_minority_cannot_remove_last_holders.py`. `healed_admin_catches_up_before_checks.py` has the race after a heal,
and `catch_up_ends_only_with_the_entries_of_each_requested_peer` the same without a race.

`admins_that_cannot_reach_each_other_do_not_both_remove_a_holder` got a fifth device that answers both sides. With two of four, the quorum refused the
removal before the check that this test asserts.

# Two partitioned admins both had a majority if one removed a third admin

Found by a test that tried to break an earlier fix.

## How it showed

Both removals passed, and the saved file had no holder.

## Cause

The targets were subtracted from the voters, so the two sides counted in different sets.

## Fix

The targets count among the admins' devices. A removal also passes if every admin's device that stays answers, since
none of them is then on the other side.

## Other attempts and what remains

Counting the targets without the second rule was rejected earlier: it refuses the removal of a dead founder in a group
of two admins. An admin that is itself a target can still remove a witness: see
`bugs/removal/removed-admin-removes-witness.md`.

## Test

The script, which fails without the fix, and its control.
`removed_admin_counts_among_the_admins_unless_all_others_answer`. The script first passed without the fix in one run: it
expected the lower device ID to decide a tie. It now gives that side the founder.

## Cost

While half of the other admins' devices are off, an admin's device that is off too may need `--force`.

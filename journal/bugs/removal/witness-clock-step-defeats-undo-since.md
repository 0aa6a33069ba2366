# One witness's corrected clock makes `--undo-since` list a thief's file

Found by a test that tried to break an earlier fix.

## How it showed

The wall clock of one of three witnesses was corrected by an hour. `remove --undo-since` left the real file retracted,
listed the thief's, and gave no warning.

## Cause

A regression of `bugs/removal/unlisted-retraction-is-not-undone.md`. A witness computes ages from its wall clock, and the
highest age wins.

## Fix

The second highest age counts, unless only one witness has the record. If exactly one of several witnesses dates the share
or the retraction before the period, the file stays retracted and the command warns. That witness's clock may have been
set forward, or all the others may have been off, and the answers cannot tell which.

Two ideas were rejected by reading. A majority undoes an old retraction if most witnesses were off. A witness cannot
correct its records by its monotonic clock, which does not span a restart and omits the pause of a virtual machine.

## What remains

By reading, a clock step still misdates a change if the record of that device is the only evidence: that of the admin's
own device, or of a sole witness. So do steps on two witnesses. The admin confirms the list before it applies.

## Cost

If all witnesses but one received a change late, and within the period, the admin has to `restore` that file by its ID.

## Test

`one_of_several_witnesses_cannot_date_a_change_before_the_period`, and
`tests/scenarios/removal/undo_since_tolerates_witness_clock_step.py`.

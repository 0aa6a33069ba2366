# A later joiner obtained an earlier key by claiming to have it

Found by the tests of the core.

## How it showed

A member who joined after a share published a forged `Admit` that claimed to inherit its key. The sharer's automatic
`Grant` for another member's laptop then gave her the real one.

## Cause

The sharer wraps a missing key for the whole group if no later joiner lacks it. Who has a key is computed from claims
that only their recipients can check.

## Fix

Any device of a member that is not entitled to the key rules out the group wrap, whatever it claims.

## Other attempts and what remains

A review of an earlier fix had suspected this, and it stayed unproved until this script.

## Test

The script, which failed before the fix, and its control.

## Cost

A `Grant` names its recipients one by one in a few more cases.

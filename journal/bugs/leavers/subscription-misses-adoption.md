# A project's subscription delivered neither a file nor its adoption

## Found

By a test whose subscriber was stopped while the sharer shared a file and left the project.

## Cause

The rule refuses files of former members of its project. It still skipped the adoption, because the original passed its filter and had a key.

## Fix

An original covers its adoption only if the rule accepts its sharer.

## Test

`leavers/adoption_obeys_rules_of_projects.py`.

## Attempts and wrong guesses

The first script passed: a member that is only removed from the group stays on the roster, so the original was delivered.

## Cost

None.

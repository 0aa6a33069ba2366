# The command line read `1.095d` as 1.095 days

Found by the tests of the clients.

## How it showed

Without a terminal, `retract --older-than 1.000s` retracted a file that was 3 s old.

## Cause

Only config.toml and sizes refused a number that can have a thousands separator.

## Fix

`parse_age` applies the same check. A timeout such as `1.500s` is still accepted: scripts write that, and a misreading changes nothing.

## Test

`commands/retract_refuses_ambiguous_age.py`.

## Cost

An `AGE` from 1 to 999 with exactly three decimals exits 2, and the error names both unambiguous forms.

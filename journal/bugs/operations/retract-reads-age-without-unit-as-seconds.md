# `retract --older-than 90` meant 90 seconds

Found by the tests of the clients.

## How it showed

Without a terminal, a missing unit retracted nearly every file of the member.

## Cause

An age was parsed like a timeout.

## Fix

An age other than 0 needs a unit.

## Test

The script, which fails without the fix.

## Cost

A script that passes plain seconds has to append `s`.

# A name selected an older cut before and after an adoption

## Found

By a test, in two ways. `adopt --from ben take.mov` took the older of two files when the adopter lacked the later one's key. And a hire's `fetch cut.mov` gave an adoption, although a device with a slow clock had shared a later cut.

## Cause

The selector of `adopt` and `discard` lacked the check of unreadable files. In the second case, that check compared rosters, and an adoption cites the present one.

## Fix

The selector has the check, and the check compares with an adoption's original.

## Test

`leavers/adoption_obeys_rules_of_projects.py` and `leavers/adoption_hides_no_later_cut_of_slow_clock.py`.

## Attempts and wrong guesses

None.

## Cost

None.

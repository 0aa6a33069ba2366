# A new device lacked keys if its inviter had missed a removal

**Found by.** The tests of the log.

**Symptom.** A device that joined on the other side of a partition got exit 5 for a file that its sibling could fetch.

**Cause.** Keys were passed on once, in the admission, and the inviter did not have the new epoch yet.

**Fix.** After the admission of a sibling, each device checks the files that it has shared or reshared. It signs a `Grant`
for each device that lacks the key, if its own wraps name a device of that member.

**Test.** `device_whose_inviter_had_missed_a_rekey_gets_the_key_from_the_sharer` and
`later_joiner_gains_no_key_by_claiming_to_have_passed_it_on`.

**Alternatives and wrong guesses.** A sibling could pass the key on without the sharer, but a share can overtake a removal,
so it might give the key to a stolen device. `KeyHolderIndex` could not decide who is entitled, because it believes any claim
of an inheritance. Neither was built.

**Cost.** The key arrives only when the sharing device runs, and not at all once it is removed. That device reads its own
files at each start and each admission of a sibling.

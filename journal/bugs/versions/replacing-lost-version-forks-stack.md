# Replacing a lost version by name forked its stack

**Found by.** A test that tried to break an earlier fix.

**Symptom.** `62e5c46` then found the latest version ambiguous. So did every release once the lost copy had returned.

**Cause.** `--replaces NAME` and a watch select among the versions that are not lost, so the link skipped the lost one.

**Fix.** The author of the link follows the lost versions that descend from the replaced one, and links to the last. That covers
names, IDs and watches. A version that a listed one replaces is linked as named, because that fork is the sharer's choice.

**Test.** `successor_of_the_latest_version_also_replaces_a_lost_one_whose_copy_returns`, and
`tests/scenarios/upgrades/replacing_lost_version_keeps_one_stack.py`, which fails without the fix. The fault simulator's oracle accepts a link to a lost descendant of the replaced version, and no other.

**Alternatives.** Resolving the name to the lost version would need the same rule in the watch, and would make the lost file the first
candidate for the delta's base.

**Cost.** The version numbers skip the lost one.

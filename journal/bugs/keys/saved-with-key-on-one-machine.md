# A share is saved with its key on one machine

**Found by** the tests of durability.

**How it showed.** Two members shared a workstation, and the others joined later. The share was `saved`, and unreadable after the loss of that workstation.

**Cause.** The tally accepted `has_key` from any device.

**Fix.** It counts only from another machine, by the rule that pins have. The pending reason names the case and `reshare`.

**Test.** `share_is_pending_while_only_its_own_machine_has_the_key`.

**Cost.** Such a share stays pending until `reshare`. `at-risk` still counts key holders by member.

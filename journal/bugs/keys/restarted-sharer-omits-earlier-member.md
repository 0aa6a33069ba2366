# A sharer that restarts while offline omits a member who joined earlier (open)

**Found by.** A review of the fix of [the omitted member](member-misses-key-of-later-share.md).

**Symptom.** The member gets exit 5 until the sharer runs `reshare`. `status` names that member after the catch-up, because the local record `offline-files` keeps the files until then.

**Cause.** The ages of shares and admissions come from clocks that start again at a reboot.

**Attempts.** Only the wall clock spans a reboot. If it was ahead at the share and is corrected afterwards, the share seems younger, and a later joiner
gets its key. B14 outranks M5, so that was not built. The comparison of ages has since been [undone](paused-sharer-gives-key-to-later-joiner.md), so the member gets no key without the restart either.

**Test.** `tests/scenarios/keys/xfail_earlier_member_gets_key_after_sharer_restart.py` is expected to fail.

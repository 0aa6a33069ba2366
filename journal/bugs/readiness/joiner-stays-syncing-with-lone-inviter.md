# A joiner stayed `syncing` with a lone, restarted inviter

**Found by.** Two tests in `admission.rs`, after the fix of `known_stale_pair_serves_retracted_cut`.

**Symptom.** A device joined through an inviter that had restarted and reached nobody else. It stayed `syncing` without end, so it took
no copies and its `invite` never returned.

**Cause.** A device with an empty database waits until its only peer is ready, because that peer may be empty too. With the quorum rule,
such an inviter never reports that.

Reading showed the opposite mistake too. "Empty" meant that the database had no entry, and the first start inserts the contacts. So two
devices that had lost their databases made each other ready after one more restart.

**Fix.** A database is empty until it has a `Machine` or `Holdings` entry, which only a reconciled device signs. An empty device that
receives one from a syncing peer saves and repairs after 30 s. It reports `isolated`, since the two are no quorum.

**Test.** `empty_device_works_with_a_lone_stale_peer_as_an_isolated_pair` and `two_emptied_devices_do_not_make_each_other_ready`, which now restarts them.

**Failed attempt.** The two tests were first given a storage device on the stale side, which hid the bug. They have their earlier set-up
again. Their expectation that the joiner becomes `ready` and lists a retracted file was wrong (L3), so they expect `isolated`, and that file only
with `--offline`. The test in `unconfirmed.rs` keeps its storage device, because it needs a stale pair that answers queries.

**Cost.** None.

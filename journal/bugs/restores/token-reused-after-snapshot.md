# A used token admits a second device after a rollback (open)

**Found by.** The tests of the documented limits.

**Symptom.** A device joined while only its inviter ran, and stopped. The inviter's volume was rolled back to a snapshot, and the token
admitted another device.

**Cause.** Only the inviter and the joiner had a record of the use.

**Why no fix keeps all joins.** Take two histories after `invite`, while all other devices are off:

1. The inviter loses power, and starts again.
2. A device joins and stops. The inviter's volume is rolled back, and it starts again.

Afterwards the inviter's disk is the same in both, bit for bit, and so is every other running device. It therefore answers the next `join`
alike. To keep M1, it has to refuse either that join in history 1, or the first join in history 2.

**Alternatives.** None was built.

| Rule | What it refuses |
|---|---|
| Withhold the reply until another device has stored the `Admit` | Every join while the other machines sleep, which is usual in a small group, and the joins through a group's only survivor |
| End all tokens at a restart | Every invitation whose inviter reboots before it is used |
| Require a witness, except for a token that was issued without one, which ends at a restart | Fewer joins, but still an invitation of yesterday while the others sleep |
| Let the fold keep one of two admissions with one token | Nothing, but earlier releases would keep both (I15), and the second device has had its keys by then |

The bug needs a block-level rollback, a join without any witness, and a second person with the used token. Both devices appear in `members` once the
first one starts.

**Test.** `tests/scenarios/restores/xfail_token_stays_used_after_snapshot_rollback.py` is expected to fail.

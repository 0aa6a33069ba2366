# Flood limits refused an honest member's retraction

**Found by.** The tests of the core.

**Symptom.** With 3 of 103 devices running, a member signed 1,500 grants. The others then refused its retraction and its shares for
minutes, and fetched the retracted cut.

**Cause.** Each device granted one share of the group's allowance, divided among all devices, running or not. And one allowance
covered every kind of entry, so a backlog of grants blocked whatever followed.

**Fix.** A device divides by the number of running devices, which it estimates from the answers to its random probes of the last minute.
Retractions and shares also have a reserve each, of 1/8 and 1/16 of the allowance. The sum stays below the quota.

**Test.** `estimate_follows_the_recent_answers`, `backlog_leaves_reserves_for_shares_and_retractions`, and
`tests/scenarios/versions/flood_limit_admits_retraction_after_bulk_reshare.py`.

**Alternatives and wrong guesses.** The estimate alone only moves the limit: a larger `reshare` would block the retraction again.
Exempting retractions would let a flooder fill its quota on every device with them. Neither was built.

**What remains.** A bulk `reshare` beyond the allowance still spreads over minutes, and so do thousands of shares at once. A device whose
probes time out under load underestimates the group, down to 8 devices. `bench.flood` was not run again.

**Cost.** The group takes up to 19% more from a flooder in each period.

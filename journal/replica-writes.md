# Write order, own registers and rekeys in the replica

These choices were reasoned, and are covered by the deterministic tests in `reelswarm-proto/tests/replica`.

## Own entries

Inserting an entry at once and delaying only its gossip is not enough: reconciliation would serve it, and a failed write
could not be undone in a grow-only log. Entries are therefore signed, persisted and only then inserted. Two commands in
one transaction would not see each other (two admissions of one name), so a transaction carries one command. That caps
commands at one per sync, against a peak need of 3 a second. Received entries wait up to 500 ms to share a sync, unless a
receipt or a removal depends on them.

## Clones

Counting every unknown entry with the device's own signature would report each restored disk, which meets many during
its first reconciliation. What counts is an overwrite of a register that this process wrote, four times for one register.
If the first daemon to reach four stopped at once, the other would stay at three and never report, so it publishes once
more. A permanent stop would make a false alarm need an operator; a suspended device instead retries every 20 s.
Two clones with identical holdings and addresses write nothing that differs, and go unnoticed until they diverge.

With only one other device in the group, detection took long, and once more than 90 s. That device keeps one link for each ID. The clone that had held it dialed again within milliseconds of losing it, and the
other only every 1.5 s, so the other reconciled only by chance. A link that is still open is now replaced only once it is 1 s old. A peer that has really restarted has closed its connections, and does not wait.

| `addresses/clone_that_finds_its_own_address_is_reported`, 12 at a time on a busy host | Runs | Seconds |
|---|---|---|
| Before | 80 | 15 to 37, and four had no report within 30 s of the second start |
| With the minimum age | 60 | 9.1 to 11.3 |

## Rekeys

If every device rekeyed on seeing a removal, 2,000 devices would publish 2,000 sets of wraps. The remover rekeys at once.
The others draw a random rank, wait 5 s times (1 + log2 rank), and act only if some device is still uncovered. With the
admin's disk stalled after the removal, 10 other devices produced one `Rekey` (one seed). A wrong guess: the first test
removed the newest device and saw no rekey, because the epoch before its admission is clean and covers everyone else.

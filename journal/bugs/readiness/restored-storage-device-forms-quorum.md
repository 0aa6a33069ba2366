# A restored storage device counted as a quorum

Found by the tests of the operator's tools.

## How it showed

The only storage device was restored from a backup that lacked a retraction, and started with two stale laptops. All
were `ready`, and one fetched the retracted cut.

## Cause

Only an empty database was kept from voting.

## Fix

A data directory whose identity file has another ctime than its database records is treated in the same way, as is a
founder that learns of forgotten admissions.

## Other attempts and what remains

A block-level rollback, or a restore of only the database, leaves the ctime as it was. The second has
[its own fix](rolled-back-database-forms-quorum.md).

`inviter_on_a_rolled_back_volume_refuses_a_used_token_and_accepts_an_unused_one` imitated a snapshot by copying the
identity file, so its inviter no longer voted. It now leaves that file as a snapshot would, as does
`inviter_on_a_rolled_back_volume_does_not_trust_a_stale_peer`. The two tests `inviter_with_copied_files_*` have the same
steps with a copied identity file.

`founder_that_forgot_every_peer_catches_up_and_keeps_its_pin` expected such a founder and one of two other devices to be
`ready`. It now requires the pin without the third device, a refused `list`, and the fetch once that device has run briefly.

## Test

The script, which failed before the fix, and its control.

## Cost

After a `chown` or a move of the data directory, a device needs a ready peer, a quorum of others or the whole group
once.

# SIGHUP reported addresses as in force that it had dropped

Found by the tests of the operator's tools.

## How it showed

`listen` was changed to an address that the machine lacked. After SIGHUP, `config` named no pending key, but the old
address was in use.

## Cause

The reload treated an absent network as success, and recorded the whole file as applied.

## Fix

If the addresses cannot be applied, the previous ones stay recorded, so `config` and `doctor` name the keys. The rate
limits are applied regardless.

## Test

`address_that_cannot_be_applied_stays_pending_and_blocks_no_rate_limit`.

## Cost

None.

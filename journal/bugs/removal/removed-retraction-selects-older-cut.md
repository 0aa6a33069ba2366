# A removed device's retraction selected the older cut

Found by the tests of the documented limits.

## How it showed

A removed laptop retracted version 2. A device that had restarted since then fetched version 1, by name and with
`--latest`, for the 3 s until a holder republished the share.

## Cause

The retraction compacts the `Share`, and only the memory of a running daemon kept its name and version link.

## Fix

The log shows which share numbers a retraction that is not valid has erased. While there is one, `fetch` and `play` by
name, by prefix or with `--latest` wait for its republication, for at most 60 s after the device learned of it, or 10 s
after a start. The republished share then makes the selector exit 6.

## Other attempts and what remains

Refusing until the republication was rejected: if nobody else ever had the share, there is nothing for an admin to
decide, and names would stay blocked for good. Storing the compacted entries would not help a device that never had
them.

With only the timeout, the older cut was still selected if every device with the share stayed off. The pins in the log are
the evidence for that case: a device that pins a file of which the log has no entry has not seen a retraction. After the wait, a name or
`--latest` of the same member now exits 6 until each such device has returned or is removed. The set of those pins is fixed when the wait
ends, and stored, because a large group always has sleeping devices with newer stale pins.

A share that no other device had pinned is still covered only by the timeout.

## Test

`late_retraction_does_not_pass_a_name_to_another_file`, and
`tests/scenarios/versions/latest_ignores_retraction_by_removed_device.py`. For stopped holders,
`erased_version_is_awaited_until_its_stopped_holder_returns` and `versions/latest_ignores_removed_retraction_with_stopped_holders.py`.

## Cost

Those commands can start up to 60 s late after such a retraction, whatever name they select. If nobody has the erased share, the stale
pin of an unrelated file blocks that member's names until its device starts. Full IDs always work.

`seed`, `contents` and `retract` do not wait for an erased share. That was taken for a remainder of this bug, but a
script's control showed that `seed` names the listed file also once the hidden one is known. None of them delivers a cut.

# A discard took a file that a running `adopt` had selected

Found by a second reading of adoptions.

## How it showed

An admin discarded a file while another device was downloading it for an adoption. That `adopt` failed.

## Cause

The log has an adoption only from the start of its sealing, which follows the download. The later files of the same command had no trace either.

## Fix

The adopter keeps its selection in memory while the command runs. `discard` asks every current device for it with `QueryAdoptions`, and changes nothing if
an answer has one of its files.

## Other attempts and what remains

Compared by reasoning only. An entry for the intention would also reach an admin that cannot dial the adopter. But a crashed adopter would then block the
discard until it returns, and each adoption would cost every device another entry.

A silent adopter, `--offline`, and an `adopt` that starts after its device has answered are not covered. The discard then stays reversible for the grace period.

## Test

`leavers/discard_waits_for_running_adopt`. Its slow link is now a rate limit, because a full queue of `tc` could drop the request.

## Cost

A discard waits 6 s if a device is silent. By the pacing of a survey, it takes about 26 s if 2,000 are, which was not measured.

# The reference tool rejected an output with a dangling link

Found by a test of an earlier release.

## How it showed

`ascmhl-debug verify` reported a new file.

## Cause

The link has no content to hash, and the manifest did not mention it.

## Fix

Dangling links and links to directories become ignore patterns. A comment marks each, so that the next generation drops
it once the path is a file.

## Other attempts and what remains

The first attempt used `/PATH`, and the script still failed: `verify` matches patterns against absolute paths. `**/PATH`
is used unless it would also match another item.

## Test

`manifest_has_a_date_before_1970_and_ignores_a_dangling_link`. The script passed.
The script is `tests/scenarios/manifests/reference_tool_verifies_output.py`, because it gives the reference tool an output with a dangling link.

## Cost

Two patterns for each such link, up to the limit of 1,000.

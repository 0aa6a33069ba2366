# An attribute was dropped without a warning

Found by the tests of fetches and outputs.

## How it showed

`user.scene/take` was missing from the output, and neither command warned.

## Cause

Refused names were skipped like the system's own attributes.

## Fix

Only the listed attributes of the system are skipped silently. `share` warns about any other refused name.

## Test

`attribute_of_the_user_with_a_refused_name_is_reported`. The script passed.

## Cost

None.

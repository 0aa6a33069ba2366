# A watch refused a directory of selected stills

Found by a test that tried to break an earlier fix.

## How it showed

`DSC_0411-Edit.png`, `DSC_0412-Edit.png` and `DSC_0457-Edit.png` were reported as a sequence with a missing frame.
`62e5c46` shared them.

## Cause

The fix for frame numbers inside a name took every field of 4 to 7 digits.

## Fix

A name that starts with a camera's prefix has no inner frame number.

## Other attempts and what remains

Not splitting at hyphens would have missed `DSC_0411_Edit.png`, and the gap in `s-0001-beauty.png`. Ignoring old gaps
would share a failed render. Other selected stills with consecutive numbers still need `share`, like those whose number
is last.

## Test

`gaps_count_only_in_frame_sequences`, and the script.

## Cost

None.

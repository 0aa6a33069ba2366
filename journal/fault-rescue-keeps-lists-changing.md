# Digests differ while removed devices upload their copies

Found by the fault test, `turnover` with seed 7.

## How it showed

Two admins removed two members during a one-way partition. After the heal, the index digests of ten devices were first
equal after 49.6 s, against a limit of 30 s. Their numbers of devices and files were equal within a second.

## Cause

The removed devices uploaded 188 copies until 47 s after the heal, and the digests were equal 2 s after the last. They
changed between all polls that were inspected. The likely cause is that each rescued pin is announced at once, whereas
repairs appear at multiples of 10 s.

## Fix

Not fixed, and not tried. The check is unchanged.

## Other attempts and what remains

Rescued pins could wait for the same multiples. A file would then seem to have no holder for up to 10 s longer.

## Test

Only that run of the fault test shows it. CI has no expected failure for it.

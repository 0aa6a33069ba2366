# `--include` selected too much and too little

Found by the tests of fetches and outputs.

## How it showed

`day1?` also wrote `day1/`, `Stra?e.mov` missed `Straße.mov`, and a full-width question mark was a wildcard. A clip that
was ticked on the page brought others.

## Cause

Directories were also matched with a final slash, and compatibility folding changed lengths and created wildcards.

## Fix

Patterns are matched with a folding that keeps each character single, and `?` and negated classes exclude the slash.
Full folding applies only to patterns without those, as literal text. The page sends exact paths, marked by a leading
slash, which matched nothing before.

## Test

`pattern_selects_exactly_its_matches`. The script passed.

## Cost

None.

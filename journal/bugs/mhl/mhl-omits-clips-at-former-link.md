# `--mhl` omitted the clips at a path that was once a link

Found by the tests of the fixes of outputs.

## How it showed

A link was replaced with a directory. Later generations lacked its clips, and accepted a corrupt one.

## Cause

The first fix of `bugs/mhl/mhl-reference-tool.md` added an ignore pattern that every generation inherited.

## Fix

A comment marks such a pattern, and each generation of the tree derives them anew.

## Test

`manifest_has_a_date_before_1970_and_ignores_a_dangling_link`.

## Cost

None.

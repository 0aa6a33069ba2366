# A watch for the group shared the exports of a project's watch

## Found

By a test that combined the guide's `watch ~/Exports/Heron --project heron` with an existing watch on `~/Exports`. Every member got the directory `Heron`.
A project's watch with a pattern, beside one without, leaked in the same way.

## Cause

Each watch decided alone. Before projects, two watches of one export only made a duplicate.

## Fix

`watch` refuses the nesting in either order. A running watch also compares each new item with the other rules, which covers `config.toml` and patterns that overlap.
It records such an item as existing, so it stays private after the project's watch is removed.

## Test

`projects/outer_watch_keeps_out_of_project.py`.

## Attempts and wrong guesses

An error in place of the record was rejected: at a wrap, the removal of the project's watch would have released every export.
The record alone is not enough for a directory, because any later change in it is a new export. Hence the refusal.

## Cost

Two `canonicalize` calls for each new item and each project's watch. A configured outer watch still shares the directory if it changes after the inner rule has been deleted.
A bind mount hides the nesting.

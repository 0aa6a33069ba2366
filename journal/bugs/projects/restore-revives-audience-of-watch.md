# A restore gave a project's exports to the whole group

## Found

By asking what a restored data directory does. A watch got `--project` after a backup. After the restore it continued by itself, for everyone.

## Cause

Giving a watch its audience replaces the rule in place. Only a removal ended its generation, so the group vouched for the earlier rule.

## Fix

The state records the project, and a running watch whose rule has another one publishes the end of its generation. That covers an edit of `config.toml` too.

## Test

`projects/restored_device_keeps_later_audience.py`.

## Attempts and wrong guesses

None. The fault test has no watch in a project.

## Cost

One `Unwatch` entry for each change. A crash between that entry and the state pauses the watch.

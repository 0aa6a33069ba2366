# Reject undid entries that had arrived while its dialog was open

## How it showed

A second share of a removed device arrived while the dialog listed one. Reject voided both, and the notice named neither.

## Cause

A rejection covers every share and retraction of its device, also later ones. `effect_ids` limits only its other effects.

## Fix

The dialog loads the effects again before it submits. If there are new ones, it shows them and rejects nothing. An entry that arrives between those two requests is named in the notice.
Unlike a removal, a rejection can afford to stop: its device has no links any more, so a thief cannot keep adding entries.

The command line needed no change. Its question names later entries, and its result lists each one that it has undone.

## Test

`test_rejection_stops_at_a_share_that_arrived_while_its_dialog_was_open`.

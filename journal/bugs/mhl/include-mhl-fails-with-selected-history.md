# `--include` of a history and of part of its clips fails with `--mhl`

Found by the tests of the clients.

## How it showed

The output is published, and the command exits 1 and says that the share lacks a clip.

## Cause

A selected history requires each of its clips in the output.

## Fix

If a history is selected and a file below it is not, its documents are read before the selection is made. If it requires
such a file, or a manifest of a nested history that is left out, it is left out like a partly selected one, and the selected
files are verified against it. Leaving out every history with an unselected file was rejected: it would drop a history
that is extended today when only an unlisted or ignored file is missing.

## Test

`selected_history_is_left_out_only_if_it_requires_an_unselected_file`, and the script `tests/scenarios/manifests/include_accepts_selected_history.py`, which
fails with the build before the fix.

## Cost

The documents of such a history are downloaded twice.

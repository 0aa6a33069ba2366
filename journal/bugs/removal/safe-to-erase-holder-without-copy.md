# A holder without its copy made a machine safe to erase

Found by the tests of the operator's tools.

## How it showed

One other holder was dead but not overdue, and the other had lost its copy unnoticed. The removed machine had the last
copy, and was called safe to erase.

## Cause

The verdict counted the pins in the log, and one answer to a health query.

## Fix

The verdict asks the holders for each file with `QueryCopies`, and needs confirmations from two machines. `doctor`
always asks anew. `status` reuses a survey for four times its duration, 60 s at most.

## Test

`finalized_machine_is_safe_to_erase_only_while_two_others_confirm_its_file`.

## Cost

The verdict is withheld while a file's other holders sleep. `status` and `doctor` make the holders open each copy
concerned; the web page does not.

# A path with `..` depended on the working directory

## Found

By the tests of the clients, with `clients_parent_path_depends_on_working_directory.py`. A subscription into
`../Incoming` stopped when the directory in which the command had run was renamed.

## Cause

`path::absolute` keeps `..`.

## Fix

Leading `..` components are resolved against the working directory, which is canonical. Paths that are stored already do
not change.

## Test

`leading_parent_components_are_resolved`.

## Attempts and wrong guesses

None.

## Cost

None known.

# The daemon deletes the user's files in its store directory

**Found by** the tests of the operator's tools.

**How it showed.** With `store_directory` set to a directory in use, `*.path` files and files in `recipes/` were deleted.

**Cause.** Both clean-ups took every such file for their own.

**Fix.** They touch only names that the daemon writes: the staging prefix, and a file ID.

**Test.** `files_of_the_user_in_the_store_directory_are_never_deleted`.

**Cost.** None.

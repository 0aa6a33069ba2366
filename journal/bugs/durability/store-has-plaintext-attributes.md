# The store had the attributes of a fetched directory in plaintext

Found by the tests of the operator's tools.

## How it showed

After the fetch of a directory, the record of its output contained the value of a resource fork.

## Cause

The record kept the table of attributes as it was. The fix of `bugs/mhl/mhl-ends-seeding.md` had just added chain files in
the same way.

## Fix

Both are sealed under a key derived from the file key and a random salt. At each start, the daemon rewrites the records
of earlier releases whose key it has.

## Test

`attributes_are_sealed_in_a_new_record_and_in_that_of_an_earlier_release`. The script passed.

## Cost

Each record is read once more at the start. After a rollback, outputs with attributes or a history are no longer seeded.

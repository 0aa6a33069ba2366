# A restored founder answered from an empty index

**Found by.** The tests of the operator's tools.

**Symptom.** The founder's backup from before the first join was restored at another address. `list` printed "No files." without a
warning, and `doctor` passed.

**Cause.** The only device of a group is ready, and nothing showed that this one was a backup.

**Fix.** The set-up records the ctime of `identity` in the file `origin`. While that differs and the log has no other device, every
command warns that the index may be stale, and `status` and `doctor` say how to reach the group.

**Why it only warns.** The right list cannot be had: the backup has no other device's address or key, and they have only its old address.
Nor can the device tell that anybody has joined, so refusing would also stop every group of one device that moves to a new disk.

**Test.** `founder_restored_from_before_the_first_join_warns_until_it_finds_the_group`.

**What remains.** A backup that an earlier release made has no `origin`, and a block-level snapshot keeps the ctime.

**Cost.** A group of one device that was moved, or whose `identity` got a `chown`, has the warning until its first join.

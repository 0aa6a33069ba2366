# After a `reshare`, `subscriptions` still counted the files as lacking keys

The rule published its counts only after it had queued a whole batch. Queueing thousands of files takes minutes, and stops at an absent volume or a full queue, so files
that had already arrived were still counted. The rule now publishes the counts as soon as it has selected the batch.

I found this cause by reading, and did not repeat the original run with thousands of files.
`subscription_counts_the_files_that_wait_for_each_key` blocks the queueing with a missing directory instead.

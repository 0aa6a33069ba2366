# `remove` and `retract --tag` did not mention the files that nobody can retract

Without a terminal, `remove` made a member's files unretractable without a word, because only its prompt said so. `retract --tag` printed "Retracted 0 files" while
other members' files matched, which reads as if none were left.

Both replies now have counts by sharer, `unretractable_files` and `other_files`, and the commands print them as warnings. They are fields, and no elements of `warnings`, because the page
has its own sentence for the first and scripts want numbers. The two tests of `bulk_changes.rs` assert them.

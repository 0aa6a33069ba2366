# `restore` made a rejected reshare valid

**Found by.** A test of an earlier suspicion.

**Symptom.** An admin rejected a thief's reshare, undid the share and restored it. A later joiner could then fetch the file again.

**Cause.** `restore_share` named every `Grant` of the file that was not valid, because a removal cannot name the ones that a retraction has compacted.

**Fix.** If a `Revoke` lists the share and the file is not compacted, the removal has seen the file and named its honest grants. The void ones then stay void.

**Test.** `restoring_an_undone_share_leaves_its_rejected_reshare_void`, and `tests/scenarios/removal/restored_share_keeps_reshare_rejected.py`, which fails
without the fix.

**Alternatives.** Leaving out every void grant would bring back [the loss of honest reshares](undo-drops-reshared-keys.md). A file that the thief has retracted, or whose
share arrived after the removal, still returns with all of them, as documented.

**Cost.** None.

# A pin of a share without its `Rekey` was never repaired

**Found by.** Seed 1740 of the fault simulator, at `d7e7a08e`.

**Symptom.** A share that was never saved kept one of two pins, and stayed pending. Its replicas fetched it and were cancelled again and again.

**Cause.** A restore had cost the sharer the only copy of the `Rekey` of the file's key. [The earlier fix](share-without-its-rekey-stays-pending.md) assumed that a device pins only with that entry,
so that any other pin may bring it back. A seeder that finds no other holder pins its cached copy without that check. The sharer then waited for ever, and every repair was refused its pin.

**Fix.** A repair, which no receipt for `saved` depends on, now gets its pin without the epochs. A holder that answers with a pin and no receipt has shown that it lacks them, and is no source.
So the share fails, its ciphertext keeps its pins, and the share resumes if the `Rekey` arrives.

**Failed attempts.** The sharer's own last pin was then repaired too, which made the unreadable version the latest again. A share that counts as lost now starts no repair.
A holder also says `Verifying` whenever its verification has expired, which restarted the sharer's 30 s until the observation was kept.

**Alternative.** Refusing the seeder's pin would leave a saved file, whose epoch is only late, with nothing but cache.

**Test.** `rescued_pin_of_a_share_whose_rekey_is_lost_is_repaired_and_the_share_fails`. Seed 1740 passes, but its history changes with the code.

# Devices share a volume that is mounted at the default store path

**Found by** the test of the fix for [a shared store](../durability/shared-store-directory.md).

**How it showed.** One export was mounted at `store` in two data directories, and a share was `saved` on one physical copy.

**Cause.** Only a configured or linked store got an owner file.

**Fix.** Every store gets one.

**Test.** `default_store_has_one_owner_also_after_its_deletion` and `tests/scenarios/store/shared_default_directory_counts_as_one_copy.py`.

**Rejected approaches and wrong guesses.** Claiming only mount points would miss a `store_directory` that names another device's default store.

**Cost.** A new identity beside an old default store has to delete the owner file, which the error names.

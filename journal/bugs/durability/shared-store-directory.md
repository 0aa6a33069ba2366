# Several devices use one store directory

**Found by** a test of an earlier suspicion.

**How it showed.** Three devices had one `store_directory`. A share was `saved` on one physical copy, which a `gc` then deleted.

**Cause.** The store named no device.

**Fix.** A configured store has an empty file `reelswarm-owner-<device ID>`. A daemon creates its own and then lists the directory; if it finds another, it does not start. That file, and not the marker, shows that the store is available.

**Test.** `configured_store_has_one_owner`.

**Rejected approaches and wrong guesses.** A lock would not cover a device that is off, and its descriptor would block an unmount.

**Cost.** A machine that joins again with a new identity and its old store has to delete one file, which the error names.

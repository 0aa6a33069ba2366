# A renamed store directory is created again

**Found by** a test of an earlier suspicion.

**How it showed.** Two seconds after a rename, an empty store was at the configured path. `mv` then put the old store inside it.

**Cause.** The availability check treated a configured directory like the default one.

**Fix.** The store knows that it is configured, and never creates its directory. See [the other drive](../volumes/store-created-on-other-drive.md).

**Test.** `configured_store_is_recreated_only_in_an_existing_directory_of_its_own_volume`.

**Cost.** A deleted configured directory became an outage, which was [a regression](recreated-store-directory-keeps-pins.md).

# `saved` rests on copies that were never read

**Found by** the review of [bounded rereads](../../bounded-rereads.md), and seed 106 of the simulated year.

**How it showed.** It was not seen on a daemon. A write that the drive did not keep still gave a receipt, so one such write and one crash lost a saved file. A move could also leave a pin that had never been read.

**Cause.** A seal or a first fetch counted as a verification, although it hashes the pieces before they reach the drive.

**Fix.** Only a read from the drive is a verification. The sharer reads its copy after sealing, and a replica before it takes a pin. Every release needs each remaining copy to have been read once. The reads of a device's own repaired pins now have a lower priority, or those after an outage would delay every save.

**Test.** `faulty_write_of_either_copy_does_not_save_a_share`, `faulty_write_of_a_repair_is_not_announced_as_a_pin` and `read_for_a_save_starts_at_once_although_every_pin_was_repaired`. The simulated year now corrupts some replicas at their commit, and reports `UnreadPin` (`faulty_write_never_becomes_a_pin`). The fault simulator has no silent corruption. Tests that count rereads exclude the first read of each pin. In `pins_survive_random_unseeds_power_losses_and_message_loss`, the new timing leaves one seed partitioned for most of its 120 steps, so every seed now runs 240.

**Rejected approaches and wrong guesses.** A first version also made repairs wait until the pins of earlier releases were read, which gives up no copy and would have delayed every repair after the upgrade.

**Cost.** Each new pin is read once in full. `saved` comes one read later: by calculation 2 minutes for 60 GB at 500 MB/s; it was not measured. The sharer's read evicts its copy from the page cache while others download it. A replica of an earlier release still answers without a read, and the last copy of a file is pinned without one.

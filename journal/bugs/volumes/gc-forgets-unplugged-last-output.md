# `gc` forgets an unplugged output that is the last copy

**Found by** the tests of durability.

**How it showed.** A file had no pin, and its output was on an unplugged drive. After `gc`, the drive's return did not bring the file back.

**Cause.** Only a copy that could be served at that moment was protected as a source of repairs.

**Fix.** An unmounted output is protected too, while no present device has a pin.

**Test.** `garbage_collection_spares_an_unmounted_output_only_if_its_file_has_no_pin`.

**Cost.** One record for each such output.

# Pins of retracted files keep a volume full

**Found by** the simulated year, as `VolumeFull` in seeds 0 and 36 at `79d07f7`. A second reader of the tests traced it.

**How it showed.** Four volumes stayed under 1% free for over 8 online hours. The oracle reports that only if a copy could leave.

**Cause.** Only the sharing device ends a retracted pin early, since full volumes could otherwise end every pin of a file. `select_excess_pins` skips such pins, and `get_retained_pin_task` hands one over only for a drain. So it stays for the grace period even as a third pin, or while another machine has room. The logs do not name the copies that could leave, so this cause is shown by the test, and inferred for those seeds.

**Fix.** Open. `get_retained_pin_task` could return `Handover` for a pin that exceeds the ledger's limit.

**Test.** `spare_pin_of_a_retracted_file_leaves_a_full_volume`, expected to fail.

**The oracle** is unchanged. It lets every validly retracted pin leave, also one of the last two, which the product must now keep. It does not run the daemon's moves of retracted pins either. A fix therefore needs both in the simulator before a year can confirm it.

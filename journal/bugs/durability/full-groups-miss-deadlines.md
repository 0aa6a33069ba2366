# Full groups keep volumes full, and repair late

Found by the simulated years at `b5f61bd`.

## How it showed

`VolumeFull` in seeds 0, 36, 2003 and 2009, `RepairLate` in 0 and 2008, `ShareNotSaved` in 0, and `SpareCopyMissing` in
2008.
At `3c47a5d`, only `VolumeFull` in 40 and 2008, and `SpareCopyMissing` in 2004.
At `1b2c978e`, `VolumeFull` in 0, 36, 45 and 2008, `SpareCopyMissing` in 0 and 40, and `RepairLate` in 2008. That is more than the one violation of [the runs before](../../save-nearby.md#simulated-years), and chance was not ruled out.
Only 45 has storage devices, so the check of a second site caused none. One trace has another cause: in 40, a laptop released a spare pin, and fell asleep 7 s later. The other holders' logs still listed that pin, so they placed no new one.

## Cause

Three traces were read. In each, only one running machine had ample room. In 2008, it refused a repair as busy, and the
only holder, which was never idle, asked again after 6.5 hours. In 2003, it was a storage device that refused the
handovers of a full workstation as busy. In 0, the replica became a pin 22 s before the check, and the sharer was still
rereading its own copy.

Reading each new pin has probably added to that load: the years reread 9 to 20 bytes for each sealed one, and 3.7 to 11
before. That is not verified. Pins of retracted files may add to `VolumeFull`, because the simulator does not move them.

## Fix

Not fixed. Three changes to the refusals were tried, alone or together, as four variants on seeds 1, 36, 2003 and 2007 to 2009:

- A handover for space is refused at 12 running fetches instead of 8, and a slow save refuses every optional pin.
- A full queue of rereads does not refuse such a handover.
- Nor does a slow save.

None helped. Every variant had `VolumeFull` in seed 36 within 344 days. The three with the first change also had `RepairLate` and
`SpareCopyMissing` in 2008, and `SpareCopyMissing` in 2007. The unchanged rules of the same build had none of these in 2003
and 2009, nor in 36 and 2008 up to days 341 and 351, where the runs were stopped. Any change reorders a year's events, so a
seed does not keep its violations, and four seeds cannot rank such variants. All were discarded.

## Test

The simulated years, which take 5 to 63 minutes each. CI has no expected failure for them.

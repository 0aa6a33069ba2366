# Two devices without neighbours answered each report request with another

## How it showed

The simulated year of seed 0 reached day 128 in three minutes, and then printed no progress for 38 minutes at a full core.
Two devices were exchanging 275,000 `ReportRequest`s a second.

## Cause

The failure detector asks a neighbour for a report, and sometimes also the latest sender of another site. It started the next interval
only in the loop over the neighbours. A device without any therefore stayed due, and sent a request to the sender of every message,
which could be the request of another such device.

## Fix

Both kinds of receiver are in one list, and every request starts the interval. A device that has nobody to ask stays due, so it
still asks its first neighbour at once.

## Test

`device_without_neighbours_requests_one_report_in_each_interval` counts 100 requests without the fix.

With only this fix, the year of seed 0 ends, after 52 minutes on a shared core. It loses no file, and has the known violations `ExcessiveRereads` and
`VolumeFull`. Its group is full from about day 160, after which refused requests make each simulated day about ten times as expensive.

## Wrong guesses

Four samples of the stack showed only the delivery of events, which also fitted a fault of the simulator.

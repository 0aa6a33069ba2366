# A waiting fetch wrote to the bare mount point of an ejected drive

Found by the tests of the clients, first in a random run of jobs, restarts and unmounts.

## How it showed

`fetch --include` waited for its holder, the drive was unmounted, and the holder returned. The command exited 0 with its output on the system
disk, where the returning drive hid it. A job left a plaintext staging there if the holder answered within 1 s of the unmount.

## Cause

A selection is staged only after its listing has arrived, on whichever volume is then at its path. A command never checked its volume, and a
job only once a second. A fetch that waits for an entry or a key, and a `recover` that searches for holders, stage as late.

## Fix

`fetch` and `recover` note the volume of the output when the request arrives, as a job does. `stage_output`, which every output passes,
compares it before and after the reservation. A command exits 1, and a job stays queued.

## What remains

An unmount between the last comparison and the creation of the staging has [its own fix](unmount-during-staging-record.md).
A command whose volume cannot be inspected at its
start is not compared, so one that starts on a bare mount point still writes there.

## Test

`outputs/never_staged_on_bare_mount_point.py`. The waits for an entry, a key and a recovery have no test of their own.

## Cost

Three inspections of the volume for a command, and two more for each attempt of a job.

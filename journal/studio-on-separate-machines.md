# A studio on separate machines

## The questions

1. Zones and rate classes were designed in the simulator and on scaled links of one host, with pieces of 64 KiB. Do they hold with large pieces, a
   kernel and a disk for each machine, and real delays between sites? One host cannot carry 96 fetchers at 100 to 500 Mbit/s. The smallest studio with
   several machines of each class behind each uplink is `machines-120`.
2. Does a gigabit crowd finish within 1.06 of the nominal time on disks of 2,000, 500 and 250 MB/s, now that the read-back overlaps the transfer? On one
   host all daemons share a disk. Sixteen machines repeat the [earlier measurement](full-size-run.md#the-read-back-at-1-gbits).

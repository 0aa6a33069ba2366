# A studio of 500 machines

## The questions

1. Does each class stay within 1.15 of its bound with 400 fetchers on separate machines, when switch uplinks, fast machines, slow disks, other shares and
   failures come together? [The run with 120 machines](studio-on-separate-machines.md) had segments of 15, whose uplinks were no bottleneck. With 62 machines
   behind the same uplinks they are one, and one host cannot carry 400 fetchers at 100 to 500 Mbit/s.
2. Is a second transfer, with remembered zones, faster than the first?
3. Has the [flat run](full-size-run.md) of 400 fetchers at 200 Mbit/s gained or lost since `8964bde`?

# Slow uplinks in a crowd

## Problem

The worst fetcher of the `uneven` crowd took 1.4 to 4.7 times its bound, against a target of 1.6. It was a workstation
that shared a small site with laptops. A laptop imported half of the stripes, and a piece that had entered the site was
never imported again, so the workstation got half of the file through a 0.75 Mbit/s uplink.

## Options

Simulated at `small`: the mean, over 6 or 8 seeds, of the worst fetcher's ratio, and the worst seed.

| Option | Mean | Worst |
|---|---|---|
| Before: a slow non-importer pauses its uploads | 3.26 | 4.78 |
| A slow uplink is announced, imports no stripe, and its pieces do not count as in the site. Slow means a full window at under 40% of the download rate | 1.74 | 2.21 |
| The same from peak rates, ignoring slots at slow peers | 1.70 | 2.31 |
| And fewer upload slots for slow peers | 1.64 | 2.09 |
| **Slow means a long one-way queueing delay**, at under 45% of the download rate | 1.53 | 1.89 |
| The receiver subtracts its own downlink's delay, with the two changes under "Also found" | 1.52 | 1.91 |
| Upload windows that also cover 70% or all of the answer latency outside the own uplink (not kept) | 1.50, 1.58 | 1.88, 1.93 |
| **Offers to other sites take at most 20% of the mesh window**, not 50%; measured against the 1.50 | 1.45 | 1.72 |

Real sockets then gave 1.50, 1.56, 1.23 and 1.58 for seeds 1 to 4, which had been 1.44, 3.65, 4.66 and 4.59.

## Why rates were not enough

A workstation whose neighbours are laptops also has a full window and a low upload rate, because their claims wait in
their uplinks. It declared itself slow, lost its stripes to the laptops, and small changes of a constant moved one seed
between 2.1 and 5.0. Round-trip times have the same symmetry. A timestamp of two bytes separates the directions: laptops
showed 1 to 4.6 s of queueing, and the others under 0.5 s.

## Also found

- A fetcher that had stalled once imported everything until a neighbour gave it a piece. It got ahead of its neighbours,
  so that never happened, and one site received 6.35 copies. The state now expires, after twice as long each time.
- A laptop's claims wait in its own uplink, so its download window now grows with that delay.

## Limits

- The lowest transit time is the baseline, so a queue that never drains is underestimated. A laptop is detected early,
  while its first connections still have a true baseline.
- With 100 fetchers on the links of `large`, the simulated p99 was 1.7. Fast fetchers upload at about half of their rate,
  since many of their offers go to laptops that decline.

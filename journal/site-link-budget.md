# One budget for each site link

## Problem

Weights and pauses compared only the files of one device. Behind a site link of half a machine's rate, a cut of priority 10 took 3.3 to 4.5 times its
bound beside four single fetches of priority 0, and 1.9 to 3.9 beside four second copies. Alone it took 1.16.

## Choice

One device of each site allocates its link, as [the protocol](../docs/protocol.md#the-budget-of-a-sites-link) describes.

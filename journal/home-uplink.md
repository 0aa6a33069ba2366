# The queue of a home uplink

## Problem

A share from behind a router with 10 Mbit/s and a queue of 2 s delayed all other traffic by 690 ms, more than one CUBIC flow does (530 ms). An upload slot is free once a lane
takes its piece, so only the receivers' windows bound the bytes in flight: six to ten pieces each, and one piece of 128 KiB takes 105 ms.

## Choice

The device paces its offers by the delay of its messages, with the pacers of the [site's budget](site-link-budget.md), and the transport writes each piece in slices.
A smaller window was not built, since even one piece exceeds the target.

Real daemons, `python3 -m bench.home_uplink BINARY`, one run each on a busy host, unless stated. Cells have the added delay in ms at p50 / p95, and the use of the link.

| Version | Only the second copy | Six fetchers |
|---|---|---|
| Target of 40 ms | 41 / 225, 99% | 83 / 126, 100% |
| Target of 25 ms | 36 / 181, 99% | 33 / 106, 97% |
| Only for a flow that is 4 s old | 396 / 806, 100% | 158 / 872, 99% |
| **And pausing only once the estimate has halved**; the range of seeds 201 to 203 | 27 / 51 to 200, 99% | 46 to 50 / 91 to 97, 99% |

A peer that connects while a queue stands takes it for part of the path, which probably explains the 83 ms. The controller first paused if the queue had not drained in 8 s.
The later start probably left more than that in flight, so it took its own pieces for other traffic.

## What failed

| The controller | Simulated effect | Remedy |
|---|---|---|
| Ran on every device | Behind a deep site link, the devices kept the queue short and hid the congestion from the allocator: the cut had 1.36 instead of 1.15 | Only in a site of at most four devices |
| Took the rate that the site's budget permits for the link's | The other files had 1.45 instead of 1.05 | No measurement while a flow waits for that budget |
| Started in the first seconds, when messages wait behind pieces on the primary connection | `ethernet-single-lossy` had 1.19 instead of 1.15, with a first estimate as low as 4 of 200 Mbit/s | A flow must be 4 s old |

## What remains

- The first 6 s of an upload fill the queue as before, and it then has to drain. One run fell to 85% of the link meanwhile.
- Homes that share one site name with many others, or use the studio's, are not paced. Neither is a downlink.
- Only BBR lanes and pieces of 128 KiB were measured.

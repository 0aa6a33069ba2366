# A small site behind limited paths

## Problem

In the simulated `dozen-limited-pairs`, the last fetcher of seed 1 rose from 1.65 to 1.85 times its bound, against a test's limit of 1.7. The first guess was the removal of a
[limit at the source](source-flight-limit.md), since the test passed with it. That was chance: a change as small as one further message gave 1.69, and another 1.88.
Eight file sizes within 0.2% of each other show the real level: 1.60 to 1.86, with a mean of 1.72.

The last site has two machines, which reach the others over paths of 50, 200 and 500 Mbit/s, two of them lossy. Traces showed two causes.

| Cause | Evidence | Change |
|---|---|---|
| An importer was penalized twice while the whole site was short of supply, and a penalty lasted for the fetch. The other then had seven stripes, too many to be judged, and half of the site's lanes were nearly idle | 19,460 imports against 4,192. Without penalties, 1.60 | One penalty is revoked for each 10 s in which an importer keeps up with its remaining stripes. One that has none left stays penalized |
| The timeout of a claim follows the mean latency. At the end only the slowest path delivers, so the timeout grew as fast as the age of its claims | The mean latency rose from 0.2 to 3.8 s, and the last four pieces took 8 s | Once the last 1% are all claimed, claims from other sites have the timeout from before them |

| Build | Seed 1 | Mean of seeds 1 to 10 | Seed 1 with eight sizes |
|---|---|---|---|
| Before | 1.85 | 1.41 | 1.72 (1.60–1.86) |
| Penalties are revoked | 1.78 | 1.40 | |
| And the last timeout | 1.66 | 1.38 | 1.61 (1.57–1.65) |
| With [held duplicates](source-flight-limit.md#held-duplicates) and later zones | 1.63 | 1.38 | |

The last timeout changed no result of `narrow`, `narrow-alone`, `flat-sites` or `homes-slow` in four seeds. Neither change has a real run on such paths.

## What failed

**No penalty in a site of two** gave 1.60 to 1.63 with one condition. But if one of the two has a `wan_rate_limit` of 5%, the other then needs 9.6 times its bound instead of 1.1. With revoked penalties it keeps 1.1.

## What remains

- If one of two machines in a site has a `lan_rate_limit` of 5% or 25%, the other needs 10 to 12 or 1.9 times its bound in the simulator, before these changes too. Probably the limited one receives its stripes in time and reports no lag, so one witness is no majority.
- Seed 10 has 1.65 to 1.76, which was not traced.

# Small urgent fetches leave a full site link idle

**Symptom.** A crowd of ten fills a narrow site link. Every 4 s, another machine fetches a file of a higher priority, with 1.6% of the cut's
size. The bound includes those bytes. In `narrow-urgent --real-scale`, seeds 1001 to 1003, the crowd takes 1.14 to 1.22 of it, and 0.96 to 1.02 with
`8964bde`. With a slightly shorter period, other seeds took 1.37 to 1.40. The median small fetch is three to six times as fast as with `8964bde`.

**Probable cause.** Each new highest class starts `SpareRateEstimator` again, so the crowd yields for at least 1.5 s. The small file needs less, and
its rate then decays for a further second or two while nothing uses the link.

**Tried.** Yielding only what the highest class could use by tripling its rate gave 1.30 instead of 1.41. With a factor of 6, it gave 1.29.

**Status.** Open in the simulator. On real daemons, in one run each, the crowd took 1.01 with `8964bde`, 1.39 with the first allocator, and 1.05 with the
present one, whose small fetches gain only a factor of two. The allocator does not know how many bytes a flow lacks, so it cannot end the pause together with the flow.

**Later.** The allocator kept the report of a finished flow for 3 s. With that and a second fault [fixed](../../site-link-budget.md#short-transfers-of-a-higher-class), the simulated crowd takes 1.08 to 1.12.

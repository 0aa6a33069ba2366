# A site ran at the `wan_rate_limit` of its only fast machine

**Symptom.** In three sites of 12 machines, one in each was ten times as fast as the others. Outside the sharer's site it had a
`wan_rate_limit` of a fifth of a standard link. The last standard machine took 4.1 to 4.7 times its bound in four simulated seeds, and
1.1 with `8964bde` at the scale of real daemons. Real daemons showed it in one of two runs.

**Cause.** The fast machine proved its rate by uploads inside the site, so every other importer counted as slower and lost its stripes.
Both checks of an importer compare it with its equals, and it had none.

**Fix.** A device that is faster than a neighbour announces the lowest `import_weight` if its `wan_rate_limit` is far below its proven
rate and the sharer is in another site. The same seeds end at 1.06 to 1.07. Waiting for tokens would be the more direct sign, but
it ends when the stripes are gone, so they would return.

**Test.** `wan_limit_of_the_only_fast_device_does_not_slow_its_site` takes 60 s without the fix, and 28 s with it.

**What remains.** Nothing checks a sole fastest importer that is slow for another reason. A member with a fifth of the uplink that
announced a false `proven_rate` doubled the time of 12 fetchers. A check needs a comparison, such as three stripes that stay with slower members.

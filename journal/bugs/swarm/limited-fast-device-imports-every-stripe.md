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

**Other causes.** A member with a fifth of the uplink that announced a false `proven_rate` doubled the time of 12 fetchers in the same way.
`ImporterJudge` now disregards the rate of an importer that leaves slower members idle.

**What remains.** If the only fast machine of a site has a disk of 0.3 of a standard link, the last standard machine took 1.11 to 1.95 of a
bound of 60 s in seven simulated seeds (`8964bde`: 1.12 to 1.14 in six). At ten times the rates, it took 1.05 to 1.11.

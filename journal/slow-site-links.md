# Site links slower than the node links

## Problem

The testbed's site links are 2 to 10 times faster than its node links. A real studio's are often slower. With site links
at half and at a fifth of the node rate, real daemons took 1.43 and 2.01 times the bound, and the fetchers in the sharer's
own site took 2.4 and 2.9 times theirs.

The first guess, in [crowd-scheduler.md](crowd-scheduler.md), was overload, to be fixed by a window per site. A counter on
the sharer's site uplink showed something simpler: it carried 1.4 to 1.6 copies, and the ratio was that number. The same
piece left the site for two other sites.

## Options

Simulated, p50 / p99 as the mean of 1 to 4 seeds. N is `small` with 3 Mbit/s site links, and Z with 1.2 Mbit/s. H has 19
fetchers at 10 Gbit/s, site links of 1 Gbit/s, and 2 GB. The p99 is in the sharer's own site.

| Option | N | H | Cost elsewhere |
|---|---|---|---|
| Before | 1.53 / 2.27 | 1.41 / 3.94 | |
| An importer makes no plain offer while it has pieces to export | 1.51 / 2.24 | 1.30 / 4.55 | |
| Only the source exports | 1.21 / 1.36 | 1.19 / 1.52 | `small` goes from 1.121 to 1.163 |
| That, and the source hardly ever picks its own site | 1.20 / 2.06 | 1.16 / 6.02 | None |
| That, with weights of latency to the power of −4 | 1.19 / 1.26 | 1.13 / 1.49 | `small` 1.136 |
| **Importers export until they fall behind** | 1.19 / 1.34 | 1.19 / 1.55 | `small` 1.125, against 1.123 over eight seeds |

The last four rows include the notice and the slot for local fetchers. Each part of the last row, switched off alone:

| Switched off | N | H |
|---|---|---|
| The source's `Exporting` notice to its site | 1.43 / 1.44 | 1.55 / 1.77 |
| The pause of an importer that is behind | 1.31 / 1.52 | 1.34 / 1.65 |
| A slot for each local fetcher before further exports | 1.19 / 1.48 | 1.20 / 5.17 |
| No further offer to another site while one is old | 1.19 / 1.34 | 1.20 / 1.66 |
| Weights from the latest latency, not the average (not kept: `small` had a p99 of 1.158 against 1.154) | 1.19 / 1.40 | 1.19 / 1.88 |
| Searching all stripes for an unexported piece (not kept) | 1.19 / 1.34 | 1.17 / 1.55 |

The limit on an offer's age was kept for the `uneven` crowd, whose worst of 16 seeds went from 2.04 to 1.59.

## What the simulator hid

It listed only the sharer as a holder. A real fetcher becomes a holder when it finishes, and 20 s later it serves as a
source, which knows nothing of the other sources. With that modelled, Z was 1.75.

| Option | Z, p50 |
|---|---|
| Each seeder starts at a random block (not kept) | 1.68 |
| **Importers dial no other holder in the sharer's site** | 1.27 |
| **And a suggestion is repeated after 8 s instead of 2 s** | 1.17 |

Real daemons then gave 1.15 and 1.20, from 1.43 and 2.01. Their worst `uneven` seed of nine was 1.62 in one set of runs and
1.54 in another, from 1.68.

## Limits

- The rule for dials applies to a new file. Several seeders of an old file, behind one slow link, still send the same
  pieces to different sites. The random start is the next idea.
- With 1 Gbit/s nodes and 100 Mbit/s site links, the simulated p50 is 1.32, with 0.13 drops per piece. The source's window
  exceeds that link's buffer. The simulator has no BBR, so real lanes may do better.

## One slow site

Scenario `slow` adds 0.03 to 0.05 to the others. Simulated at `small`, four seeds, where the uniform crowd has 1.121 / 1.155:

| Attempt | p50 / p99 |
|---|---|
| Before | 1.170 / 1.199 |
| Weights of latency to the power of −4 | 1.168 / 1.197 |
| A source window of 1.4 times a fetcher's, instead of 1.2 | 1.170 / 1.210 |
| Weights from the latest latency | 1.171 / 1.204 |
| No further offer while one is 0.3 s old | 1.168 / 1.209 |
| Not a design: the slow node gets nothing until the others finish | 1.173 / 1.206 |
| Not a design: the slow site gets no first copy | 1.152 / 1.187 |
| Not a design: the slow site gets nothing until the others finish | 1.121 / 1.150 |

So the slow node costs nothing. The slow site costs 0.02 through the first copies that it gets, and 0.03 by being served
at all: it uploads 0.23 copies for the one that it receives, and the others' uplinks have no slack. The next idea is for
its coordinator to report it as slow, since a source measures each importer too rarely.

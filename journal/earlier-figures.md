# Figures of earlier releases

Comparisons and runs that the manual once published, and that a later measurement has replaced.

## A large group

With 250 daemons on 8 cores, three runs alternately with 0.1.0, 0.3.0-dev has the same traffic and
latencies, a quarter less CPU time in the `seed` storm, and 2 to 4 MB more RSS. After a heal it lists the files within 1.0 s too, but indexes are identical
after 3.0 to 4.0 s instead of 0.8 to 1.1 s. The slowest returning node needs 1.8 to 3.4 s instead of 1.3 to 1.9 s.

## A heal during a crowd

`bench.heal` with 900 daemons, for seeds 501 to 503, alternating the builds.

| Quantity | Target | `62e5c46` | `b86415c` |
|---|---|---|---|
| Equal digests, including the holdings that the crowd published meanwhile, s | 10; P1 promises 30 | **14.1, 13.5, 17.1** | **18.0, 13.9, 16.6** |
| Until the median node has every write of the partition, s | | 9.5, 7.4, 8.2 | 13.7, 8.2, 7.2 |
| The last node of the distant site, s | | 11.2, 10.4, 13.0 | 15.8, 10.6, 11.2 |
| The last node of the other sites, s | | 12.9, 12.6, 16.3 | 15.8, 12.6, 13.2 |
| TCP connections of the distant site in the first 10 s | | 183, 216, 159 | 233, 186, 208 |
| Host CPU in those 10 s | | 70%, 63%, 60% | 85%, 72%, 55% |
| A daemon's share of a core in the partition, before the crowd | | 1.10%, 1.20%, 1.06% | 1.41%, 1.19%, 1.09% |
| Idle: share of a core | 0.5% | 0.19%, 0.22%, 0.17% | 0.23%, 0.18%, 0.17% |
| Idle: sent by the median node, kB/s | | 0.36, 0.35, 0.35 | 0.35, 0.35, 0.35 |

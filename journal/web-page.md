# The web page

## Problem

Editors need search, sharing and transfers without a terminal. The local API is protected by the mode of a Unix socket,
which a browser cannot open. A TCP port is reachable by every local user and, through the browser, by every web site,
and the API can share any readable file with the whole group. The build must need only cargo.

## Access (reasoned, not measured)

| Option | Decision |
|---|---|
| A fixed port, open from the daemon's start | Rejected. Several daemons on one host collide, and a storage server never needs it. The port opens on the first `ui`. The cost: no bookmark survives a restart |
| The token in a cookie | Rejected. Cookies are not scoped by port, so any other server on `127.0.0.1` would receive it |
| The token in the fragment, then session storage and a header | Chosen |
| The URL as the argument of `open` or `xdg-open` | Rejected. Other users can read arguments. A single-use code would still leave a race |
| A redirect file with mode 0600 | Chosen. A sandboxed browser may be unable to read it, so the address is also printed |
| Unbounded connections | Rejected. A local user could exhaust the daemon's descriptors |
| 64 connections, and further ones wait | Built first, and replaced: 64 idle connections blocked the page |
| 64 connections, and a further one replaces the longest idle | Chosen, also for the metrics. Only a request with the token can stay pending |

## Rendering and updates (reasoned, not measured)

A framework needs a build step or a vendored copy. The page builds DOM nodes, and Trusted Types turn any assignment of
markup into an error. Replacing a list at each poll would drop the keyboard focus, so one function patches by key.

The page polls once a second instead of subscribing to events: the throughput plot needs periodic samples anyway, and
`EventSource` cannot send a header. The first version requested delivery for any selected file. Since the newest file
is selected on load, every open page would have queried other devices about the same cut during its flash crowd. Now
only the sharer's page does.

A browser's file dialog hides paths, and uploading 60 GB to the local daemon would copy it once more before sealing. The
page has its own picker on `GET /v1/directory`. It starts in the home directory, which one Enter would then share, so
sharing, watching and subscribing reject a directory that is merely open.

## Search on 50,000 files

The daemon filters and sorts. The page holds 400 results, creates elements for the visible ones, and keeps one request
in flight; keystrokes during it become one further request, so there is no debounce delay. Filtering in the browser was
considered and not built: it needs the whole list again after each of 300 shares an hour, and a second implementation of
case and Unicode folding.

Measured with a script that `bench.interfaces` has replaced: one run of 72 keystrokes per row, on 2 cores under other load. The load
differs, so the rows do not compare versions, and no idle machine was measured.

| Build | Load average | Keystroke to frame, median | Maximum | Request alone, median |
|---|---|---|---|---|
| Debug, when a search still copied and sorted every match | 9 to 13 | 542 ms | 3,873 ms | 444 ms |
| Release, during the rewrite of the daemon's listing | 9 to 11 | 160 ms | 308 ms | 129 ms |
| Release, after it | 6 | 111 ms | 293 ms | 82 ms |

The request dominates; the medians differ by about 30 ms in release builds. The list had 21 row elements.

## The slowest features

`bench.interfaces` on 8 cores of an idle machine found two gaps.

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| `delivery` on the reference index, command line | It waited for all six candidate coordinators of every site | Stop at each site's best-ranked answer, and at a failed dial | 2,027 and 2,034 ms (a third run failed to start) | 24 to 32 ms |
| `delivery` with two of four daemons suspended, debug build on a busy machine | It waited for a silent candidate with a better rank | Bound that wait by the site's first reply. A remote site without any reply still takes 2 s, unless its candidates are known to be unreachable | The timeout of 2 s (not measured) | 17, 310 and 317 ms for three files |
| The same in the page | The same | That, and showing the index's counts first; not measured separately | 2,055 and 2,059 ms | 63 to 74 ms |
| A 1 MB share shown as saved, group of three | The poll once a second | Five extra polls within 400 ms of a command | About 690 ms; the API took 22 | 78 ms (61 to 104), on 2 cores and a later build |

The absent devices of the benchmark fail a dial at once. A sleeping laptop answers nothing, so the command still takes 2 s
when one ranks first at its site. Taking any candidate's answer after a short wait was rejected: a device that is not the
coordinator answers 0, which would be a wrong count.

The next gap was a share on the reference index: saved after about 1 s, and once in 15 trials after 19 s. Since each batch
of placement probes includes two running devices (583c8ba), it takes 56 ms on 2 cores.

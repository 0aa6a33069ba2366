# The local API and the job queue

## Problem

The main job is timed through one `share` process and 800 `fetch` processes, so a client's start-up, and any delay
between an event and the client's exit, count against the result. A web page has to use the same operations later.

## Waiting

| Option | Assessment (reasoned, not built) |
|---|---|
| Create a job and poll it | Adds half a polling interval to every fetch, and a killed client leaves its job running |
| Stream progress events, with the result last | Prompt, but errors lose their HTTP status and `curl` needs a stream parser |
| **One pending request, with progress on a separate route** | Chosen. The reply is the event, and a disconnect drops the handler's future, which cancels the fetch |

Progress is sampled every 200 ms on a terminal and every 3 s otherwise, for display only. The daemon enforces
`--timeout`, since it knows what is missing; the client adds 10 s in case the daemon is suspended. That fixed allowance was wrong for
`fetch`: a slow final sync outlasted it, so the command exited 3 and the output then appeared. After its timeout, `fetch` now
probes the daemon once a second, and gives up only when a probe takes 10 s.

## The client

`reqwest::blocking` starts a second thread and needs URL and ICU crates for a host name that is never used. It also
connects by path, whereas a data directory with a long path needs a symbolic link that lives only for the `connect`
call. The client therefore uses `hyper` on a current-thread runtime. `reqwest` was not measured.

Measured CPU time per client process (user plus system from `getrusage`, release build, three rounds of 100 processes,
2 cores at a load average of 19, so wall time was not meaningful):

| Process | CPU ms |
|---|---|
| `/bin/true` | 1.3 to 1.4 |
| `reelswarm --version` | 2.6 to 3.1 |
| `reelswarm --json status` | 2.9 to 3.8 |
| `reelswarm --json fetch` of a 1 kB local file | 3.2 to 4.0 |

## A crash between publishing an output and recording the job

The two writes are on different volumes, so they cannot be atomic. All options were only reasoned.

| Option | Assessment |
|---|---|
| Record "publishing" first, and trust any output afterwards | Reports somebody else's file as the fetched one |
| Record the staged inode first | Inode numbers are reused, and are unstable on SMB and exFAT |
| **Hash the existing output on a retry** | Chosen. One read, only in this rare case, and a completed job always has the right bytes |

## Scheduling

A fixed number of slots lets four files with offline seeders block the queue. Rotating stalled jobs to the back delays
an urgent job when its seeder returns. So a stalled job stays started but no longer counts against the four slots.
A higher priority stops lower ones instead of sharing the link with them, because the transfer engine has no weights;
the cost is that a restarted job decrypts its stored pieces again.

## Wrong guesses

- The first test of an unplugged store renamed the store directory itself. The store treats that as a deleted store
  and creates it again, by design. The test now renames the directory above it.
- The full-volume test timed out and looked like a deadlock after `ENOSPC`. `transfers` showed a steady 170 kB/s
  instead: one-to-one transfers were slow in that version of the piece scheduler, with or without a full volume.
- `fetch --output new/` created a file named `new`. It is now refused for a file share.

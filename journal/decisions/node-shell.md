# The shell around the pure layers

## One lock, not one goroutine

The layers must never be called concurrently. The usual shape is a goroutine that owns them and reads a channel. We use a mutex
and one timer (`loop.enter`): a client's goroutine walks in, starts its get and walks out, with no hand-over. The rule that makes
either shape work is that nothing inside waits for a disk or a transfer. Its price is that an outcome reaches the layers late: a
copy can be deleted between the sync and the report of the sync. So `shelf` checks every outcome against the store once more as
it enters (`TestNoSuccessIsReportedForACopyDeletedMeanwhile`).

## Sharing a get can forge a "not found"

Concurrent readers of one key share one search. That is wrong for one outcome. A search begins, a put is acknowledged, a second
reader joins, and the search ends with "not found", true when it was asked and false for the second reader. So a reader that
joined and hears "not found" searches again. This was found by reasoning, while writing it.

## What an idle node costs

The goal was 20 MB and 0.3% of a core. Memory was no problem. The processor was, and not for any work done: a
wake-up of a Go process costs several context switches. 60 processes on loopback, with the variants side by side in one run, on a
virtual machine that was heavily loaded by other work:

| Variant | % of a core, mean | Context switches a second | Private MB |
|---|---|---|---|
| First version | 0.45 | 91 | 5.2 |
| The same with `GOMAXPROCS=2` | 0.44 | 91 | 4.0 |
| The same with `GOMAXPROCS=1` | 0.35 | 65 | 3.5 |
| *A second run, counting only nodes that keep nothing:* | | | |
| First version | 0.40 | 104 | 4.9 |
| **Storage beats once a second, not four times, while it keeps nothing; the timer follows a deadline that moves later** | **0.28** | 71 | 5.0 |
| The same, handling messages on the socket's own goroutine | 0.24 | 57 | 4.2 |

We guessed that the 32 processors were to blame, and they were not. The last row is cheapest, but it would stop bodies' datagrams
being read whenever the layers check a signature; we kept the hand-over. A keeper still beats four times a second, and took 0.42%
before the change.

## A full lab machine

`BenchmarkFullLabMachines`: 24 always-on processes hold 3 million blobs of a few bytes, four copies each, so each has 3 million names and
on average 500,000 copies. One run, with a warm page cache, on a machine loaded by other work (so compare the waits with each other only).

| | Goal | Measured |
|---|---|---|
| Ready after a restart (510,313 copies) | 10 s | 3.4 s |
| Peak resident memory | 300 MB | 215 MB (217 MB for the fullest, with 684,064 copies) |
| First get, median and p99 | as when empty | 4.0 and 10 ms; empty: 3.9 and 16 |
| Put | as when empty | 13 and 30 ms; empty: 17 and 44 |
| "Not found" | as when empty | 5.3 and 13 ms; empty: 6.3 and 19 |
| Maintenance at rest, busiest node | 5,000 B/s | 1,512 |
| The same in the three minutes after one is replaced, busiest but one | 5,000 B/s | 4,792, 4,377, 3,732 |
| The same, the busiest | 5,000 B/s | **46,570, 38,466, 41,812** |

The last row is a miss, and is the newcomer, which has 96 MB of names to learn. It took 169,000 in three minutes, so it needs about an hour.
At 5 KB/s it would need over five hours; what holds it back is the pace of 1,200 B/s from each neighbour, which keeps them inside theirs.

Since then names are paced by one allowance a node ([upkeep.md](upkeep.md)), and the newcomer stays inside the budget and takes 13 to 16 hours.
[The benchmarks](../runs/benchmarks.md#full-stores) have that run.

Memory was the surprise. The keys fit easily, but Go lets a heap double before it collects. Half of the 24 ran each way:

| Collector | Peak resident MB |
|---|---|
| Go's default | 268 to 375; 10 of 11 over 295 |
| **24 MB of garbage allowed, whatever the heap** (`host.KeepHeapTight`) | 162 to 218 |

A fixed `GOMEMLIMIT` would collect without pause once the names outgrew it, and a fixed low `GOGC` would make every small node collect all the time.

## The caps, from outside

Five processes in a network namespace, 20 s of back-to-back gets through HTTP, by one reader or eight. For the upload, the capped node was the only live holder.
The figure is the blobs' bytes that clients received, as a share of the cap. No get failed.

| Cap | Download | Upload |
|---|---|---|
| 250 KB/s | 97.4%, 97.4% | 97.4%, 97.4% |
| 2 MB/s | 97.2%, 97.4% | 97.3%, 97.3% |
| 20 MB/s | 96.7%, 97.0% | 95.3%, 96.6% |

All else that crossed the loopback, both ways and with five nodes' gossip, brought that to 98 to 109% of the higher caps, and 111 to 123% of the lowest.

## A rolling upgrade

`BenchmarkRollingUpgrade` kills and replaces 30 processes one by one, under 50 gets and 2 puts a second of 2 MB, on loopback and without caches.
Every run is listed. The machine and its one disk were heavily loaded by other work. No run lost a blob or gave a wrong answer.

| From | To | Gets within 2 s | Puts acknowledged | Slowest `fsync`, by a probe beside it |
|---|---|---|---|---|
| v0.1.0 | a later build, also with TLS | 3,588 of 3,588; 3,471 of 3,471 | 114 of 144; 115 of 139 | not probed |
| a build with the UDP transfer | itself | 3,500 of 3,500 | 140 of 140 | not probed |
| 9d1f425, the first with UDP | 9450d91 | 3,645 of 3,645 | 143 of 146 | not probed |
| | | 3,601 of 3,601 | 144 of 145 | 0.5 s |
| | | 8,918 of 8,918 | 188 of 357 | 3.6 s |
| v0.1.0 | 9450d91 | **2,763 of 3,662** | 123 of 149 | not probed |

The last row is a miss: v0.1.0 moves bodies over TLS, which later versions have dropped, so the two kinds share a ring but no blobs.
A network on v0.1.0 must be upgraded all at once.

We first took the refused puts for a bug in the protocol. In the two runs with a probe they followed the disk: a put waits for at least three syncs in a
row, so at two seconds each it runs out of time, while gets wait for none. The refusals blamed the network, which is why
there is now a metric and an alert for slow syncs. For the first row that cause is likely and not proved.

## Resting

"No serving on battery" and "never lose access to an acknowledged blob" meet when laptops are keepers. A resting node resigns as if it
slept, so others take over its duty and its copies count again later. It still offers a durable copy, marked as busy, which a reader takes only if
nobody else offers. Refusing that too would have saved a few megabytes of somebody's battery for somebody else's 503.

## Services without a library

We meant to use `kardianos/service`. Its systemd unit is wanted by `multi-user.target` even when it is a user's, and a Windows service
runs as the system, far from the user's credential. Four short templates do better, and `--print` can show them. The package and both
systemd units were tried in a fresh Debian 12 container with systemd as its first process: install, put, get, `kill -9` and restart, upgrade, removal.

# A simulator that can show overload

**Problem.** On real machines a failure became an overload, and the overload outlasted it ([overload.md](overload.md)). No simulator could show that, since work took
no time in them. This page has the model and what it shows, as the starting point for a cure. Nothing here is cured. All figures are simulated, of seed 1, unless they say *measured*.

## The model

| Option | |
|---|---|
| Charge each event the time that the simulator itself takes | A seed would no longer replay, and the simulator has no system calls or cryptography, which are most of the cost. |
| One queue for a whole host | That is an uplink. A kernel gives each process its turn, so a laptop does not wait behind all of a keeper's backlog. |
| **Processes take turns on a host, at fixed costs** | Chosen. Each does all that has queued up for it, drops what is stale, and feeds the node's own door. |

The costs were *measured* once, on 40 processes over loopback on a busy machine, from their processor time and the kernel's count of datagrams.

| Measured | ms | Datagrams | v0.2.0 | So the model charges |
|---|---|---|---|---|
| An idle node's second | 1.27 | 6.7 | 1.30, 7.5 | 0.5 ms a second, besides its messages and wake-ups |
| A call that stays local | 0.18 | 0 | 0.25, 0 | 180 µs |
| A lookup | 0.71 | 9.1 | 0.79, 8.4 | 18 µs at each end of a datagram, and 20 for a wake-up |
| A 404 | 9.0 | 164 | 6.5, 169 | The same |
| A get of 1 kB | 1.8 | 14.6 | 1.3, 11.6 | 300 µs at each end for each source, and 1 ns a byte |
| A put of 1 kB | 15.1 | 97 | 11.7, 67 | 500 µs for each sync |

Signing took 23 µs, verifying 51, and each half of a key agreement 59. Only a datagram's whole cost was measured: its split between the ends and the wake-up is a guess.

The trials put 100 nodes on a host, a tenth of them keepers with 800 copies of 1 kB each. Each node makes 0.5 calls a second, nearly all first reads. Each host, or each
uplink, is sized to be 70% busy in the last 15 s before the calm, so 1.43 is all that it can do. Each phase lasts a minute. There is no churn. Storage was still being mended between the runs, so a replay will differ a little.

    go run ./cmd/driftwood-sim trial busy-hosts --nodes 2000 --always-on 10 --blobs 40000

## What it shows, at 2,000 nodes

| | Calm | A crowd | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|---|---|
| **`ample-hosts`**: work of the busiest 15 s | 0.94 | 1.12 | 1.50 | 1.56 | 4.41 | 1.87 |
| Gets with a copy in reach that are in time | 100% | 100% | 100% | 100% | 99.95% | 100% |
| The busiest node's maintenance, B/s | 3,489 | 5,714 | 7,836 | 8,964 | 16,722 | 24,193 |
| **`busy-hosts`**: work | 0.94 | 1.10 | 1.43 | 1.43 | 1.43 | 1.43 |
| In time | 100% | 100% | **31%** | **12%** | **3%** | **1%** |
| Turned away at the door | 0 | 0 | 39% | 61% | 69% | 70% |
| Maintenance | 3,000 | 5,177 | 23,535 | 42,418 | 44,549 | 31,952 |
| Laptops drafted to store | 0 | 0 | 91 | 403 | 801 | 529 |

The aims are 1.4, 99% and 5,000. **A lost fifth asks for only a little more than the hosts have, and the fleet does not recover**, though the door turns most gets away.
The split and the heal of `busy-hosts` therefore strike a fleet that is already down.

| Datagrams sent, for each node and second | Calm | A fifth lost, ample | A fifth lost, busy | It returns, busy | A split, ample |
|---|---|---|---|---|---|
| The ring's gossip | 4.5 | 9.1 | 22.6 | 11.2 | 14.4 |
| The keepers' views | 0.6 | 2.0 | 5.4 | 6.1 | 4.1 |
| Lookups | 1.9 | 6.2 | 16.2 | 12.2 | 26.8 |
| Asking for a body | 6.4 | 5.8 | 6.0 | 3.4 | 14.6 |
| Quorum reads | 1.4 | 1.9 | 8.3 | 6.7 | 9.8 |
| Writes, records, histories and holders | 0.5 | 2.5 | 1.7 | 3.6 | 19.6 |

- **What tips it.** The loss adds 1.1 ms to a node's 2.6 a second: 0.44 of syncs, 0.35 of gossip, 0.30 of lookups and 0.13 of timers.
- **What keeps it down.** Once queues form, gossip is five times the calm's and a third of all work. Late gets turn to quorum reads and lookups, another third. Then laptops are drafted, and bring views of their own.
- **A split is three times too dear for any such fleet.** Half of what it adds is repair's bodies and syncs, and a fifth is lookups. At 1,200 nodes 82% of the lookups
  were searches for a keeper by id, which nothing remembers to have failed. Quorum reads asked for half of those, the watch on other holders for 28%, and fetches for 18%.
- **A get whose holders are cut off costs 1,014 datagrams**, against an aim of 40, at a node whose allowances are full. At 1,200 nodes it was 1,049: nearly three quorum reads, and
  some 44 searches by id. v0.2.0 took 638 there, though counted from all datagrams and later in the cut.
- **Maintenance is over the promise with no overload at all.** Storage's part was 20,358 B/s after the heal. Its allowance for reports has a burst of 1 MB, which alone is 16,700 B/s for a minute.

**Uplinks fail sooner.** At 1,000 nodes `busy-uplinks` collapsed in the calm, with 26% in time and 3.8 times the bytes offered. Read that with care: with tiny blobs and 20 nodes to a campus,
the 200 ms of a queue are only some kilobytes, so one quorum read can fill it.

**At 20,000 nodes** only the calm was reached: work 0.97, every get in time, and 4,278 B/s. Its 277 simulated seconds took 26 minutes on a crowded machine, and 25 GB.

## What it leaves out

Bodies do not yield to clients as the transport makes them, and repair's tiny blobs make it all cost and no wait. The inbox is one queue, where the node keeps hellos apart.
Readers of one key do not share a search. A small fleet meets fewer strangers: public keys are a fifth of the calm's work here, and would be more.

**A wrong guess:** that the split would be the first to break it. The lost fifth was enough.

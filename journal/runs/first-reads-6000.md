# First reads among 6,000 simulated nodes, and a hall of 500

All is simulated, on seed 1. Bodies are modelled without congestion control, and loss does not slow them, so these figures are of the protocol and not of the transport.
Headers take 5% of each link. The floor is the audit's: the same percentile of the round trips between campuses, plus 160 ms.

## `trial first-reads --nodes 6000 --always-on 10`

There are 40 campuses and 4% churn. Half of the first reads are new to their campus, and every lab has restarted three minutes before. A run takes 15 to 18 core-minutes and over 4 GB.

| 1% loss | Target | Near d198d82a | Near 3cdd5463, and labs meet their keepers ahead |
|---|---|---|---|
| 2 MB, p50 | 1.25 times 194 ms | 176 ms: 0.91 | 176 ms: 0.91 |
| 2 MB, p99 | 1.25 times 220 ms | **292 ms: 1.33** | 267 ms: 1.21 |
| The same, of those that were new to their campus | | 205 / 313 ms | 205 / 279 ms |
| 1 kB, p50 / p99 | | 6 / 92 ms | 6 / 65 ms |
| Its datagrams; its handshakes, on average | 8; 1 | 3.5; 0.06 | 3.5; 0.04 |
| A class's crossings | 1.15 | 1.05 | 1.05 |
| The busiest lab over its campus's mean | 3 | 2.21 | 2.09 |
| A newcomer's first get, and its next: p50 / p99 | within 100 ms | 22 / 236, and 22 / 108 ms | 24 / 139, and 23 / 79 ms |

The first run's miss was [a handshake with a far holder](../decisions/remembered-keepers.md).

## `trial hall --nodes 1000`

500 readers, a fifth of them guests, behind an uplink of 100 Mbit/s, with 1% loss, at 29a9bab2.

| The home | In 2 s | p50 / p99, ms | Crossings |
|---|---|---|---|
| Is sound | 100% | 346 / 510 | 1.05 |
| Is killed after 150 ms | 100% | 549 / 1,001 | 1.18 |
| Sends wrong bytes | 100% | 190 / 499 | 1.05 |

## The model of bodies

A client's body moves in pieces of a block, so that it can be passed on. At first puts did too, and `TestEightPutsOfFourMegabytesAreTakenAtOneMegabit` then passed.
Real processes took all eight under `--upload-limit`, but refused some over a link that `tc` held to 1 Mbit/s. So puts and repairs kept their pieces of 256 KiB, and the issue stays open.

In a profile of 600 nodes, `reconfig`'s beat took 24% and the garbage collector 17%. No function of the simulator's own took over 1%.

## Hosts that are 70% busy

`trial busy-hosts --nodes 240 --always-on 25 --blobs 1500` sizes its hosts by the calm, which has become cheaper. Percent of gets in time, near 8905e2db:

| | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|
| 629a5bd1, before homes | 99.5 | 86 | 68 | 92 |
| Now, on hosts of about that size | 99.8 | 86 | 74 | 98 |
| Now, 70% busy: three quarters of that size | 93 | 82 | 37 | 97 |
| The same on seed 2 | 100 | 87 | 56 | 98 |
| Twice that size | 100 | 94 | 96 | 100 |
| 70% busy, and the door's ramp for gets begins at 125 ms | 99.7 | 84 | 44 | 93 |
| It begins at 200 ms | 96 | 84 | 49 | 97 |
| A home turns no reader away | 98 | 84 | 43 | 91 |
| That, and calls on the campus wait longer under lag | 98 | 83 | 49 | 93 |
| No get is turned away | 99 | 84 | 9 | 60 |

We guessed that the door refused gets in vain, since they are a seventh of the work. It does not, and none of these is kept. Such a host has room for some ten more datagrams for each node and second.
The split takes 3.6 in requests of the ring, 2.4 in heartbeats, 2.4 for copies and 1.3 for the keepers' view.

## The audit, with guests, loss and no labs

Real processes, once each, **with 48 nodes and at 0.4 of their length,** on five to seven cores, between 8905e2db and 3cdd5463. All four pass.

| | Gets in 2 s | First reads, p50 / p99 in ms | Over their floor |
|---|---|---|---|
| `behind-nat` | 100% | 120 / 694 | 1.11 / 1.10 |
| `no-labs` | 100% | 175 / 767 | 1.10 / 1.15 |
| `lossy` | 100% | 149 / 729 | 1.26 / 1.17 |
| `term-start` | 100%, but 96.9% while a campus is cut off | 114 / 694 in the flash crowd | 1.00 / 1.13 |

With all 120 nodes on five cores, `behind-nat` and `no-labs` collapsed within ten seconds, and were stopped (29a9bab2). The cores were 100% busy, and most first reads failed, many with no answer in ten seconds.

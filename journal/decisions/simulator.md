# Simulating 600,000 real nodes

**Problem.** The design's figures came from a throwaway model. We wanted them from the node's own link and overlay, with real bytes, at 600,000 nodes, and replayable from a seed.

| Option | Why, or why not |
|---|---|
| One event queue | Deterministic, but one core: a run at 60,000 is 1,000 core-seconds |
| A thread for each campus, in windows of 5 ms | Fewer barriers, but one campus has a fifth of the nodes, so five cores at best |
| **Shards of 4,000 nodes, in steps of 1 ms** | Chosen. No datagram takes less, so a step's events are independent |

The number of shards depends on the fleet and not on the threads. The same seed gave the same figures, to the last digit, on 3 threads of one machine and 8 of another.
Only the cryptography is fake, with the real sizes. Every fleet starts cold, from random views: planting ideal fingers would have been quicker, and would have flattered the hops.

**It is bound by memory, not by arithmetic.** A node-second costs 80 to 160 µs on a shared machine, and the profile is flat: each event finds another node's tables out of the cache.
We guessed page-table misses, and had the heap advised into huge pages: 28.0 s became 25.5 s, which did not pay for the trick then. What helped was playing several scenarios in turn on one fleet.
At 60,000 nodes it did pay (20 simulated seconds in about 95 s, not 110), and it is back.

**The first try at 600,000 never ended**, and printed nothing in 15 core-hours. We had allowed it 55 GiB, and its live heap grows to 63 GB: it must have been collecting without pause.
A run now prints its progress and its live heap. With 73 GiB it took 29 minutes on 12 cores. With 71 GiB it nearly stopped again, until we raised that to 79.

**It then missed: 2,154 B/s, against 1,786 at 60,000.** Over half of it was fingers. We had measured 90 s after a cold start, taking that for the steady state since the ring had long been right.
But nodes were still trading fingers for ones on their own campus, at a handshake each, and a larger ring has more to trade. Fingers' B/s in the ten seconds up to each time, with no churn:

| Seconds after a cold start | 130 | 150 | 180 |
|---|---|---|---|
| 60,000 nodes | 592 | 496 | 385 |
| 600,000 | 1,008 | 661 | 488 |

Those are with the two changes that followed. A node may try 64 better fingers at once and then one in three rounds, so the search has a bound that does not depend on size; and it asks a near finger before its session lapses.
At 60,000 nodes under churn they took 1,614 B/s to 1,541, and p99 from 151 ms to 149. They do nothing for the first 90 s, so we also lengthened the warm-up to three minutes, for both sizes: **1,542 against 1,419**.
We did not run 600,000 with the long warm-up alone, so we cannot say that the changes were needed. That run took 86 minutes on a crowded host, where every step waits for the slowest of twelve cores.

**The twice-wound ring would not hold still.** A starting node's first walk would find its true neighbours. So the scenario has the network hide peers an odd number of places away while the
fleet settles, and counts from when that ends, with every successor wrong.

**What it leaves out.** Queues and bandwidth, bursts of loss, and CPU: three `--join` nodes take a crowd of 8,000 for free. A stall is a pause of up to 0.5 s, once in five minutes.

**Where the ring breaks.** At 1,024% churn a minute (a node lives 6 s) 55% of successors were wrong, and the ring did not recover in 40 rounds after it stopped. We think that newcomers
were stranded, every address they knew being dead, as in the design's model; we did not confirm it. At 512% it then recovered in 2.5 rounds; at 259f26b it does not, which we have not traced. At 256% it takes 3.5.

# Rounds of two seconds

**Problem.** Maintenance may take 5,000 B/s on the busiest node, and storage may need 2,200 of that. The design's model gave the ring 2,515 B/s
at rounds of 1 s, before the keepers' view, and with 200 B certificates where the real handshake adds 474.

Simulated, 2,000 nodes, 4% churn a minute, 1% loss, one seed. Bytes are a second, sent plus received; the busiest node is over a minute.

| Round | Keepers | Mean | Busiest | Of the mean: ring, fingers, samples, keepers | Lookups right | p99 |
|---|---|---|---|---|---|---|
| 1 s | 10% | 2,336 | 4,716 | 997, 582, 494, 254 | 99.995% | 110 ms |
| 1 s | 100% | 3,050 | 4,328 | 924, 361, 486, 1,271 | 99.992% | 115 ms |
| **2 s** | 2% | 1,268 | 4,000 | 545, 391, 253, 72 | 99.997% | 110 ms |
| **2 s** | 10% | 1,429 | 3,340 | 565, 403, 252, 199 | 99.987% | 116 ms |
| **2 s** | 20% | 1,473 | 3,236 | 546, 397, 252, 271 | 99.997% | 110 ms |
| **2 s** | 100% | 1,951 | 3,512 | 517, 402, 249, 775 | 99.997% | 116 ms |
| **2 s** | 20% of members; 60% guests | 788 | 4,022 | 220, 247, 134, 173 | 99.997% | 128 ms |

**Chosen: 2 s.** It saves over a third, and lookups cannot tell the difference, because little waits for a round: a repair follows a reply or a
timeout at once. A round only sets how soon silence is first noticed. The promise of 40 rounds does become one of 80 s; the worst measured is under 12 s.

**The aim of 2,700 B/s on the busiest node is missed under churn.** We expected the busiest to be a popular finger. In a run at 8,000 nodes, all seven over 3,000 B/s
were keepers, and six of them were in their first minute. Such a node meets 24 neighbours, 52 keepers and its fingers, and each first contact
costs 474 B before anything is said. The token bucket cannot help with most of that, since storage must not wait for its view. At 60,000 nodes the busiest of all
took 4,900 B/s. Slowing a new keeper's view would meet the figure and lengthen the time in which it holds names without knowing its windows; we left it.

Shocks are bursts too. In the minute of a one-way cut the busiest of 60,000 took 10,800 B/s, and three `--join` nodes took 140 KB/s each
from a crowd of 8,000 (the model said 50: it had no cookie, dial-back or signatures). [bursts.md](bursts.md) tells what was done about both.

# Knowing the keepers, when they are 2% of the nodes or all of them

Announcements, hints and leads have since been [replaced](gossip-alone.md).

**Problem.** A lookup must return the 24 keepers after a key, and a keeper must know the 24 on each side and miss a dead one within 10 s. The design's model left this view out.

| Option | Why, or why not |
|---|---|
| Every node verifies its 24 keepers | At 2%, each keeper would be watched by 1,200 nodes |
| The owner forwards the lookup to the next keeper | A hop more, usually between campuses, on every get |
| Each node takes its successor's list | No load on keepers, but news would cross one node a round, and gaps are hundreds of nodes long |
| **Keepers run a second T-Man view; the others copy from one of them** | Chosen, and the only one built. It is the ring view's code with another shape |

Any of the 24 keepers after a node can serve its copy, so followers pick one at random, and a long gap does not fall on one keeper. A keeper cannot tell its followers from
the population, which leaves out guests, so it measures them: each poll says how long since the last, and the reply says how long to pause. Each ring reply also names
the next keeper; that hint is how a newcomer finds its first, and how the keepers of two rings meet. Traffic is in [round-length.md](round-length.md).

Simulated at 120 nodes: a silent keeper is out of the other keepers' views in 4 to 6 s, a change of role in 50 to 350 ms, and the copies follow in 2 s.
When all keepers die, the lists are empty in 4.5 s. **Copies are slow where keepers are few**: after a shock at 60,000 nodes with 10% keepers, the very last copy was right after
up to 22 rounds, and under churn 11 to 15% of copies are wrong in some entry at any moment. Storage treats a window as a hint for that reason.

## What went wrong

- *Gossip alone is too slow for a death.* Every node checks for itself, which takes 2 s, and only then passes the news on. So whoever first misses a keeper tells its whole view.
  But that node was often at the far edge, where its view misses half of those who need to know; now the nearest announce as well (caf8458).
- *Saving bytes, first try* (168dff5): hearsay was verified with empty requests while much of it was waiting. The busiest node went from 3,034 to 5,871 B/s. Our reading: a new keeper asked its near
  neighbours nothing and far ones everything, and crawled to its place. Removed in caf8458, which also starts a view from the ring neighbours.
- *Saving bytes, second try* (also 168dff5): each round asked the successor only for a sign of life. All tests passed. On 24 other seeds they did not: holes in a view lasted over 10 s in 7 tests,
  because the one full exchange a round went to the longest silent peer, which is usually far away and knows another stretch. With full exchanges and a third try for hearsay, none did (4ba541b).
  It costs a keeper about 130 B/s.
- *A resignation that was lost* left the keeper listed for 12 s: it still answered, so nobody doubted it. It is now sent twice, and a reply names the departed peers that the asker's
  fingerprints still list (66d86cc). When 100 of 120 resign within a second, 19 seeds of 25 have every keeper's view right 2 s later, and the rest have one or two wrong.
  Also telling those who had asked from beyond the view made that 21 of 25, which is noise, and was not kept.
- *A hole that outlasted its cut.* After a split of 60,000 simulated nodes, two seeds of three **failed**: the ring was right in 3 rounds, and some keeper's view not in 40. We had seen 34 rounds once at 600 nodes,
  and had not traced it. There it was this: a keeper that gives a peer up in a cut's last second refuses all older word of it. If it is also saving bytes it asks only its successor, who hears from a far peer once in 104 s.
  Now a neighbour's offer is tried again 20 s after the peer was given up. Of 24 seeds of `loopy` at 600 nodes, seven had taken 35 rounds or more; the worst now takes 12.75.
  Churn, `half-lost` and a one-way cut at 1,000 nodes cost the same to within 2 B/s. Our first test for it passed without the fix, because its keepers had bytes to spare.

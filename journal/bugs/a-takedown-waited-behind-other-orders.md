# A takedown waited behind other orders

All figures are simulated, at 80059352.

**How it showed.** Storm 53002663 broke "takedowns hold". A takedown was given behind a cut, 26 s before the calm. 115 s into the calm some of the 88 nodes still lacked it.

**Cause.** In three minutes, and on several sides of cuts, that storm's operator had given 233 other orders: vouches, write-offs and what goes with them. At the heal the median node had 64 of them.
Takedowns travel after every other kind (`orders/book.go`), so that thousands of them hold up no revocation. And a node that has no room for upkeep fetches one order at a time.
Nearly all had none for over a minute after the heal, and the median node gained under one order a second. Once there was room, the rest came in 20 s.

| Seconds into the calm | 0 | 30 | 60 | 70 | 80 | 90 | 140 |
|---|---|---|---|---|---|---|---|
| Other orders at the median node | 64 | 81 | 100 | 123 | 196 | 228 | 233 |
| At the last node | 37 | 63 | 85 | 95 | 117 | 126 | 233 |

**Harm.** The takedown is late. Nodes that lack it go on serving the blob: 31 did so 80 s into the calm. They had partners on their own side all along, so they do not count as having been away, and they ask about each key only if they lack more than 16 takedowns.
No node served the blob once it had the order, and nothing was lost.

**What ends it.** Time. Every node had the order, and no copy was left, 125 s into the calm. That is 10 s after the judge gave up. The rest of the storm kept every promise.

**Fix.** When an answer shows a backlog of other orders, the node also asks for the newest takedowns alone: once a second if the partner counts more, and otherwise every five.
That costs one small exchange each time, and no message changes.

**Test.** `TestATakedownCrossesAHealedCutInTimeBehindManyOtherOrders` puts 200 write-offs ahead of a takedown, and keeps every node's room used up. It failed on 4 seeds of 4, and without the write-offs passed on 3 of 3.

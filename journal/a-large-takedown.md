# A takedown of thousands of parts took minutes

**How it showed.** Fifteen seconds after 3,000 takedowns the other nodes of nine had 200 to 600 each, and served the rest. Takedowns were promised within seconds.
It is what was left of [H1](h1-orders-never-agree.md) and [H2](h2-orders-behind-takedowns.md). Found by an independent review of 7103b56.

**Cause.** Each key had its own order of 107 bytes, two thirds of them date and signature, and all counted as maintenance. And a running node served whatever it had no order for, though it knew that it lacked thousands.

**Fix.** One order holds up to 25 keys, and the command signs a file's parts so. The contract counts keys that are delivered to a machine that lacked them, and keeps them, as repair: 40 bytes each.
A full page is 938 bytes for 25 keys, so it is now counted in that way, and does not wait for the ceiling. Asks, and pages that bring nothing new, are maintenance as before. A download takes eight pages at a time.
That reads "keys" as those of takedowns too. Whoever counts them as maintenance will find 75 KB more, on average, in the minute of a takedown of 1,000 parts.

A running node that still lacks many takedowns after 3 s asks its [leads](labs-that-return-together.md) about each key, as one that has just started does.
[That was tried before](takedowns-behind-a-large-one.md) and failed, since random partners lack the order too.

| Simulated, 50 ms round trip | All nodes have all after | Most maintenance in that minute |
|---|---|---|
| 3,000 keys, 9 nodes, 2% loss | 5 to 8 s | 490 B/s |
| 3,000 keys, 100 nodes, 1% loss | 9 to 11 s | 500 B/s |
| 30,000 keys, 9 nodes, no loss | 7 to 8 s | 1,900 B/s |
| 30,000 keys, 9 nodes, 1% loss | 15 to 30 s | 3,500 B/s |

**A second fault.** With 3% loss, and ten gets of parts a second at each of nine real nodes, 10,000 parts took over a minute and 5,951 B/s of maintenance. Found by an independent check of this fix.
Each query brings one order, and each hole between two of those then cost a search. A node now asks for the eight spaces below the hole that it has just filled. The same case ends in 24 to 32 s, at 4,220 B/s at most (measured, two runs).
Of five later runs, two took 16 to 32 s. Three shared four cores with each other and a test: they took 48 s to over a minute, and stayed under 4,900 B/s.
`TestTheHolesInALargeTakedownAreFilledSoonAndCheaply` took 68 s and 283 KB without that, and takes 8 s and 74 KB.

That check also measured all traffic in the minute of such a takedown: 8 to 38 KB/s a node, nearly all of it counted as repair. These pages do not yield to clients, as repair's bodies do.

**Still open.** Thousands of separate commands are thousands of signatures. Each order costs a node 107 bytes to receive and as many to pass on, so no exchange can bring 3,000 in under a minute within 5 KB/s.
Those blobs are no longer served meanwhile, but they are erased late. `TestThousandsOfSeparateTakedownsReachEveryNodeInSeconds` is the old test under a new name, and is still expected to fail.

**Tests.** `TestThousandsOfTakedownsReachEveryNodeInSeconds`, `TestNoNodeServesAKeyWhileThousandsOfSeparateTakedownsSpread` and `TestAKeyIsSettledThoughItsTagIsInManyLargeTakedowns` in `internal/orders`,
and `TestEveryKeyOfALargeTakedownIsGoneAlsoAfterARestart` in `internal/node`.

**Cost.** A takedown's subject may be several keys, and asks and queries have new fields (link version 6, data format 4). An unreleased build from before, with the same link version, would obey only the first key until it is upgraded.
While a node lacks many takedowns its gets take a round trip more, at the reader and at the holder. A sender counts a page as repair on the asker's word, so a page that is lost is not charged to its ceiling.

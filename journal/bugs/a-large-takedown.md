# A takedown of thousands of parts took minutes (open for separate orders)

**How it showed.** Fifteen seconds after 3,000 takedowns the other nodes of nine had 200 to 600 each, and served the rest. Takedowns were promised within seconds.
It is what was left of [H1](h1-orders-never-agree.md) and [H2](h2-orders-behind-takedowns.md). Found by an independent review of 7103b56.

**Cause.** Each key had its own order of 107 bytes, two thirds of them date and signature. And a running node served whatever it had no order for, though it knew that it lacked thousands.

**Fix.** One order holds up to 25 keys, and the command signs a file's parts so. Every byte of them is maintenance, and waits for the ceiling. So this bug is only partly fixed.

A running node that still lacks many takedowns after 3 s asks its [leads](labs-that-return-together.md) about each key, as one that has just started does.
[That was tried before](takedowns-behind-a-large-one.md) and failed, since random partners lack the order too.

| Simulated, 50 ms round trip, no other upkeep | All nodes have all after | Most bytes in any minute |
|---|---|---|
| 350 keys, 9 nodes, no loss | 2 s | 870 B/s |
| 1,000 keys, 9 nodes, no loss | 35 s | 3,340 B/s |
| 3,000 keys, 9 nodes, 1% loss | 112 s | 4,240 B/s |
| 3,000 keys, 200 nodes, 1% loss | 158 s | 4,330 B/s |
| 10,000 keys, 9 nodes, 1% loss | 407 s | 4,310 B/s |

From 10 s after a takedown of 3,000 keys, none of 182 gets at a node that lacked the order would have been served, among 9 to 100 nodes. Among 200 nodes one of 25 would, at 10 s (simulated).

On nine real nodes, on a busy machine, 3,000 keys took 135 s. No node's maintenance passed 4,700 B/s in the first minute of 3,000 or 10,000 keys (measured, three runs).
In each run the file's manifest was also copied once or twice, which is 730 KB for 10,000 parts. [That is now fixed](a-takedown-was-repaired.md).

**A reading that was undone.** The contract counts keys that are delivered to a machine that lacked them as repair. A first form read that as the keys of takedowns too, sent their pages past the ceiling,
eight at a time, and reworded T4 to match. 3,000 keys then took 5 to 8 s. An independent check measured 8 to 38 KB/s a node in the minute of 10,000 keys, while the meter of maintenance showed under 3 KB/s.
A reader could also draw 2 MiB a second of such pages, by asking again. Orders had always been maintenance, so that was the same bytes under another name, and a weaker promise. It is gone, and T4 is as it was.

To count the bytes was not enough. With no room a node still sends one order at a time, which is now a full page: 3,000 keys cost 9,970 B/s among 9 nodes, and 20,866 among 40 (simulated).
So a node with no room sends only 250 bytes a second of such orders. The next can then take over 10 s to come, and leads lapsed meanwhile. After an order of many keys they now hold for two minutes,
are asked for pages only every 20 s, and the node does not settle without an informed partner. Books are compared by keys, so that a node asks when it lacks 16 keys, and not 16 orders.

**Holes.** Each query brings one order, and each hole between two of those cost a search. Found by an independent check of this fix. A node now asks for the eight spaces below the hole that it has just filled.
`TestTheHolesInALargeTakedownAreFilledCheaply` takes 108 s and 452 KB without that, and 82 s and 356 KB with it. Its first limits, 30 s and 100 KB, left out the pages, which alone are 250 KB.

**Still open.** A key costs a node 37 bytes to receive and as many to pass on, or 107 if it has its own order. So no exchange can bring 3,000 in seconds within 5 KB/s. Those blobs are no longer served meanwhile, but they are erased late.
`TestThousandsOfTakedownsReachEveryNodeInSeconds` and `TestThousandsOfSeparateTakedownsReachEveryNodeInSeconds` are expected to fail.

**Tests.** `TestALargeTakedownArrivesWithinTheLimitAndNoKeyIsServedMeanwhile`, `TestAReaderCannotDrawALargeTakedownBeyondTheCeiling`,
`TestNoNodeServesAKeyWhileThousandsOfSeparateTakedownsSpread` and `TestAKeyIsSettledThoughItsTagIsInManyLargeTakedowns` in `internal/orders`,
and `TestEveryKeyOfALargeTakedownIsGoneAlsoAfterARestart` in `internal/node`.

**Cost.** A takedown's subject may be several keys, and pages and queries have new fields (link version 6, data format 4). An unreleased build from before, with the same link version, would obey only the first key until it is upgraded.
While a node lacks many takedowns its gets take a round trip more, at the reader and at the holder. Queries, and the orders that they bring, count as part of those gets.

**Sharing a new list's cost was tried, and not kept.** A node passed each sheet on twice, and then only with room. For 3,000 keys among 300 simulated nodes the busiest fell from 12,331 to 6,181 B/s.
But the list took 8.9 s to spread in place of 3.3, where ten are allowed, and a list that came late never spread. The mean node receives and sends 128 KB each, which with a calm is over the limit however it is shared.

**Since then.** `TestThousandsOfTakedownsReachEveryNodeInSeconds` passes unmarked. Thousands of separate orders are still slow.

**Leads lapsed amid separate orders too.** A node that had no room for a page in ten seconds took its leads for boasters, dropped them, and served a key that was down: 2 of 64 nodes over eight seeds (simulated), also in v0.3.1.
Only a large order had made them hold for two minutes. Now any new order does that comes from a partner with many more. `TestALeadThatHasBecomeSlowIsAwaited` asks at every node, and held on 40 seeds.

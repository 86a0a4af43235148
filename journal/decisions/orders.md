# Expelling a member and taking a blob down, with no server

**Problem.** An order has to reach 60,000 nodes, many of them asleep, within 40 rounds. The maintenance budget is nearly spent, so
the steady cost has to be under 150 B/s however many orders there are. Nodes that pass orders on may be hostile.

## What to compare

| Option | Steady message | Why not |
|---|---|---|
| One signed list, replaced each time | A version number | Each new order moves the whole list to everybody |
| A numbered log | A count | An order that was signed but never handed in leaves a gap that blocks the rest. A restored backup of the authority, or two copies of it, gives two orders one number for ever |
| Orders stored as notes in the ring | A poll | Everybody polls the same few keepers, and an order cannot be given while they are in doubt |
| **A set sorted by date, compared by digests of its beginnings** | 4 B for each doubling of the set | Chosen: the authority needs no state, and a replay adds what is already there |

Only the last was built. With 4,000 orders it costs 71 B/s, sent plus received with headers (simulated). Partners are drawn from
neighbours and fingers, because a stranger would cost a 474 B handshake each time.

## How loudly to tell news

Simulated, one seed, 25 ms each way, 1% loss, 1% of partners dead. Bytes are a node's mean in the minute after one order.

| Partners told at once | Last of 200 has it | Last of 60,000 | Bytes at 60,000 |
|---|---|---|---|
| None: only the exchange every 5 s | 17.3 s | 32.3 s | 3,509 |
| 3 | 7.3 s | 12.3 s | 4,056 |
| **6** | 2.3 s | 9.0 s | 4,796 |

All three are inside 80 s. Six was kept because 1.3 KB an order is nothing, and a write-off has to act on many nodes together.

On 200 real processes on loopback, with nodes being replaced at 4% a minute and a shared, busy machine, a revocation and a takedown were in force on
every running node after 1.9, 2.4 and 2.9 s: a get said 410, no file of the blob was left, and the member was in no view. Its copy had been made again by then.
A paused node and a restarted one both answered 410 first. (`go test ./cmd/driftwood -run OrdersTakeHold -orders-nodes 200 -v`)

## Sleepers

A node that may have missed orders stays deaf to storage messages until it has asked. Silence is the one answer that storage always takes safely:
"I do not have it" could have misled a repair. Two guesses here were wrong.

- *One informed partner is enough.* In 1 of 18 runs on real processes, a node came back and served the blob. The likely partner was the expelled node: it hears no more
  orders, believes itself up to date, and the sleeper does not know to shun it. A test of just that failed at once. Now it takes three partners.
- *Somebody will answer.* Nodes of a version without orders never do, so the first one upgraded stayed deaf. Now it waits 2 s at most after it hears anybody.

The price is a round trip after each start or wake, and about 2 s when everybody restarts together. A newcomer must also fetch every order before it serves:
1,000 takedowns took 137 KB and 6.6 s (simulated, 50 ms round trip), a page at a time. At ten times that, pages should be asked for in parallel, and revocations
of long-expired members dropped. [Both were later solved otherwise](revocations-by-the-thousand.md).

## Enrolment

The token pins the authority's key, so the server needs no certificate from anybody, and TLS client authentication proves the newcomer's key with no protocol of our own.
Uses of a token are files, each created by exactly one process, so there is no database and no lock. An expired credential may still renew, since laptops do spend
summers in drawers; expiry therefore bounds a membership's end, and it is revocation that deals with theft. The authority's one key has to be online for all this.
A delegate key for enrolment would be safer, but would add about 100 B to both halves of every handshake, and the largest hello has 12 to spare.

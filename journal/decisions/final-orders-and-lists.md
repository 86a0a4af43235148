# A signed order is final, and one order names a list

## The problems

1. With every disk restored from before a takedown, the blob was served again, even after a vouch. Only a write-off gave orders again, and only those that a node was known to have taken.
2. A large takedown was an order for each 25 keys, paced as upkeep. Its command ended at once, and if the node then stopped, it stayed half done.

## Final orders

The authority kept `given/` because an order might have been signed, refused and thought better of. Now the command first asks the node whether it would take the order, and only then signs.
So all that is signed is meant, and `given/` is gone. Each contact begins with one call that sends the names of the orders, and returns those that the node lacks. It reads no order's file
unless that is lacking: 3,000 separate commands, six at a time, took 61 s in all on two shared cores (measured).

Vouches, write-offs and roll calls are never given again, since each is true of one moment. (That was [wrong for write-offs](../bugs/a-vouch-overtook-a-write-off.md).) A restored network is without its takedowns until the authority's next contact, which is
at most ten seconds with `serve --api`, and otherwise the order that it needs anyway before it takes puts.

## Where the list lives

| Option | For | Against |
|---|---|---|
| Lift the ceiling for the small orders (reckoned) | No new message | Still no all-or-nothing, and a signature to check for each 25 keys |
| The list as a blob (reckoned) | Reuses gets | It needs a put, so a right to publish and a quorum, which a restored network lacks just when it needs its takedowns. A laptop that kept the order could not bring the list back. Holders that serve nothing until they have the list cannot serve the list. |
| **A hash tree that every node stores and serves** | It lives wherever the order does. Each sheet is checked and passed on as it comes. | Four small messages |

| One file's parts, measured on eight real nodes and two shared cores | The command | Until every node has all | A newcomer's first get |
|---|---|---|---|
| 30, at cf50dd8 | 0.0 s | 3.6 s | 37 ms |
| 3,000, at cf50dd8 | 0.2 s | 130 s | 35 ms |
| 30 | 0.6 s | 0.9 s | 25 ms |
| 3,000 | 0.7 s | 1.0 s | 24 ms |
| 60,000 | 1.4 s | 1.9 s | 120 ms |

One run each. A command that names 2,000 bare keys took 5.6 s, as it looks each up. The command ends once three nodes have the whole list.
Simulated, with round trips of 50 ms and 1% loss, 3,000 keys reach 9 nodes in 1.7 s and 300 in 3.3 s, for 117 KB a node, of which 96 KB are keys. A node that was away has 20,000 keys in 101 lists after 2.4 s.

**Price.** Those bytes are outside the ceiling, and count as a client's. A node that was away serves nothing until it has its lists: for the most that a network may have, 65,536 keys, that is 20 s at 1 Mbit/s (reckoned).
A list that nobody in reach has holds it up for 3 s.

## What could not be deleted

We expected the list to replace all that paces orders which fill a page: the trickle, the probe for holes, and the two minutes of patience. 3c192b8 takes those 60 lines out.
But books keep the full orders that they have, and a command of up to 25 keys still makes one. Without the pacing (simulated), a node spent 5,556 B/s, a reader drew 35,440 B/s,
and holes were not filled in 100 s. Without the patience alone, a node would have served a key that was down. So it stays.

Thousands of separate commands still spread at the pace of upkeep: 3,000 took 500 s more to reach six nodes (measured). Nodes ask about each key meanwhile, and one command can now name them all, so that is a stated limit.

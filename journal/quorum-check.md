# An independent check of the quorum rule

The promise is no 404 for an acknowledged key, whatever crashes, cuts, restarts and emptied disks, and whatever
rollbacks or clones of one campus. The check is the tests of `internal/storage/quorum`. They run the real package in a
model with no network and no clock, so all figures here are modelled.

## What it found

All four were found by reading, and then shown by a story in `stories_test.go` that fails on the rule as first written.

| Flaw | Fix | Its price |
|---|---|---|
| **A wrong 404.** Members `X X X Y`, by campus. Clones of the three open a new configuration with `Y`, just as after a restart, and a key is recorded on two campuses. The three originals still answer a read by themselves. | A read or a retirement needs two campuses, where there are two. | If one campus has over two thirds of the members and all the others are silent, an absent key gets 503. |
| **A wrong 404.** The same three retire the configuration and are rolled back. Their heirs and `Y` open a rival that no reader hears of. | The same. | |
| **Doubt for ever.** A node forgot a partition with a minimum epoch above the floor. It then could not hand off a rival proposal that it had not heard of. | It forgets only when nothing above the floor is retired, and its minimum epoch is the floor. | While a floor is stuck, old keepers keep their keys. |
| **A wrong 404.** A written-off machine agreed to anything, so a leader could open behind the backs of the living. Keys put afterwards were denied, though the order named nobody who had them. | It counts only when all the rest agree, and only for the newest proposal. | If fewer than a quorum answer, the order must name every silent member, those of proposals too. |

The other choice for the first two was to excuse them. But waiting for one more machine avoids them, so they are no true limit.

The random walks found a duty of the caller. A node may forget only once current members on two campuses have merged its
history. Otherwise all who know that the floor was raised may forget or be rolled back, and the old configuration waits for
nodes that have no say in it. That gives 503, never 404. It can still happen if all those members are emptied or written off,
so recovery is not checked in walks that empty disks, or that both forget and write off.

## What is excused

A key depends on its own voters, on those who opened the configuration that recorded it, and so on back. A 404 is excused if,
for one of those writes, either a write-off names a voter that counted (or every member), or both of these hold:

1. Every voter that counted has a rolled-back or cloned self that never voted on it. So all are on one campus.
2. There was nobody left to wait for: every member of that configuration, or its heir, handed off or answered the read.
   For a proposal it is also enough that the whole configuration is on that campus.

The second kind cannot be told from a plain restart. A leader makes it rarer by asking everybody before it opens, as a put does.
Walks have either rollbacks or write-offs, never both.

## Bounds and counts

**Quorums meet.** For every configuration of 1 to 7 members, every layout of campuses and each campus as the restored one, every set
of members and heirs that opens meets every set that retires, or the case is excused as above: 39,284,637 pairs.

**Breadth-first search,** with 64-bit fingerprints, and nodes of one campus taken as alike. Each network has one put, one read and any
gossip. Votes for the put and for a proposal come one by one. The read ends with any set of nodes at once, after the early votes shown.
A clone whose original stops is a rollback. Every history that is reached must also recover, unless a disk is emptied. Only `X` is cloned.
These are from `-scale 40`, which stops at a million states. The default stops at 25,000, which exhausts only `emptied` and `forget`.

| Network | Nodes, first members | What else may happen | States | Steps covered | Excused 404s |
|---|---|---|---|---|---|
| emptied | YYY, 3 | any proposal, an emptied disk | 1,265 | **all** | 0 |
| forget | YYYY, 3 | a given proposal, a node forgets | 10,834 | **all** | 0 |
| restart | YYYY, 3 | a given proposal, a restart | 50,702 | **all** | 0 |
| founder | XYYY, 1 | any proposal, a clone | 242,472 | **all** | 0 |
| clone | XYY, 3 | any proposal, a clone | 343,322 | **all** | 1,684 |
| move | YYYY, 3 | any proposal, two early votes | 539,791 | **all** | 0 |
| move of 5 | YYYYY, 4 | a given proposal, an early vote | 1,000,000 | 12 | 0 |
| clone of 4 | XYYY, 4 | a given proposal, a clone | 1,000,000 | 11 | 0 |
| rivals | YYYY, 3 | two given proposals | 1,000,000 | 10 | 0 |
| write-off | YYYYY, 3 | a given proposal, a write-off | 1,000,000 | 10 | 24,919 |
| two clones | XXYY, 4 | a given proposal, both cloned | 1,000,000 | 8 | 17 |
| campus | XXXY, 4 | a given proposal, all three cloned | 1,000,000 | 7 | 0 |
| late rival | YYYY, 3 | two given proposals and any third, a node forgets | 1,000,000 | 5 | 0 |

**Random walks,** from `-scale 20`. They lean towards one large campus. A read is of every key at once, so the last three columns count a key again
each time that it is denied.

| Members | Walks × steps | Puts | Opened | Reads that could say 404 | Key rolled back | Proposal rolled back | Written off |
|---|---|---|---|---|---|---|---|
| 3 | 20,000 × 100 | 126,122 | 67,376 | 83,214 | 1,193 | 174 | 110 |
| 4 | 20,000 × 100 | 105,207 | 71,731 | 110,156 | 363 | 201 | 38 |
| 5 | 10,000 × 100 | 45,961 | 36,366 | 62,468 | 184 | 86 | 35 |
| 8 | 2,000 × 200 | 23,852 | 15,627 | 16,289 | 168 | 60 | 36 |
| 24 | 80 × 1,000 | 4,076 | 2,128 | 1,580 | 0 | 3 | 0 |

No 404 was without an excuse.

## It can fail

| Planted in the caller | States until the search noticed | Walks until one did |
|---|---|---|
| Heirs count as members | 31 | 14 |
| Open at once | 53 | 60 |
| An emptied disk inherits | 515 | 168 |
| Forget before the current members know | 1,026 | not tried |
| Merge a history without its keys | 1,142 | 1 |
| No campus discount | 32,753 | 380 |
| Forget without a minimum epoch | missed: it takes more nodes | 2,459 |

Of ten changes by hand to the rule itself, six were caught at once, and three more now have a story. The tenth lets a voter serve after it
knows of a newer configuration. The model cannot see that, because its nodes hand off in the same step as they merge.

We had guessed that a search would find the flaws. But a read needs three voters, which hides much below five nodes, and the walks
missed the wrong 404s of the large campus too. The check that quorums meet catches them in a second.

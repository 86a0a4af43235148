# Revocations by the thousand

**Problem.** A node served nothing until it had every order but the takedowns. An independent test revoked 12,500 members, one year's graduates, and a new laptop still got 503 after 15 minutes.
Revocations were never dropped, and shared one limit with all other orders. [The bug](../bugs/revocations-locked-newcomers-out.md) has the symptoms and the tests.

## Who waits for what

| Option | Newcomer's first file | Why not |
|---|---|---|
| Fetch the book at the link's speed | 1 MB and 0.7 s of signatures for each year's separate orders (reckoned) | It grows with the years, and breaks the promise of 5 KB/s on both sides. [That was tried for takedowns, and undone](../bugs/a-large-takedown.md). |
| Pack a hundred ids into an order, and no more | 110 KB a year (reckoned). With only that, 12,500 took over 2 s (simulated) | The labs have no room for a class of newcomers, and separate orders stay as they were. |
| A new kind for readers, which nobody waits for | At once | v0.3.1's revocations do not say who is a reader, and a laptop may have the right to store. |
| Give revocations a section of their own in the book | At once | An order's place decides every digest, so nodes of two versions would never agree. |
| **Compare the book without them, and ask about each member** | 0.25 s (simulated) | Chosen, with the packing. No place changes, so v0.3.1 nodes compare as before. |

Orders now have three scopes. *General* ones are few, and every node has them before it serves. Takedowns are asked about by key, as before. Revocations are asked about by member: before storage hears one, and for the authors of the notes that a node lists.
Kinds from 128 on are about one member too, so a quota for each publisher will hold nobody up.

The new messages are sent only when a partner says that it has over 16 revoked members. A network with fewer sends the same bytes as before.

| Real processes: four labs on loopback, three cores of a busy machine ([script](../runs/leavers.sh)) | First file |
|---|---|
| No revocations | 0.1 to 0.2 s |
| 12,500 in one command, which takes 1 s: a newcomer at once, and three later | 1.1 to 1.8 s |
| 12,500 separate commands, which take 21 minutes on two shared cores | 0.4 to 1.5 s |
| Five years of 12,500, each in one command | 0.7 to 1.6 s |
| 12,500, and two of the labs run v0.3.1 | 1.2 to 2.1 s; up to 5.0 s before an inquiry took in the node's partners |
| A laptop that returns, in any of these | 0.4 to 1.5 s |

What each part gains by itself (simulated, 50 ms round trip, 1% loss where not said otherwise):

| Part | Without | With |
|---|---|---|
| The comparison that leaves revocations out | Over 2 s in every case, and minutes for separate orders | 0.25 s for 12,500 separate orders, and for 62,500 packed ones |
| A hundred ids in an order | A newcomer has all of 12,500 within 6 minutes | Within 1 |
| No second search while the download runs | 8.6 separate orders a second, at 4,989 B/s | 42 a second, at under 4,400 B/s |
| Asking the last partner that had them all, and naming it to others (100 newcomers, 3 labs, no loss) | 58 to 62 newcomers would deal with a revoked member | None |
| Staying behind for as long as a partner shows that it has more (the same) | 20 to 26 would | None |

**A wrong guess.** I took the "seven a second" of the report for the ceiling's doing. It was waste: each calm exchange began a search that ended in the span which was being fetched already, and used up the room for its pages.

**Another.** Three partners drawn by lot seemed enough to vet a member. In a class that joins together they are nearly all newcomers. The first test of that passed, since all of them asked about the same member and told each other.

**Price.** While a node lacks revocations, its first message from each member waits a round trip, or up to 1.5 s if no partner has them all. Those bytes are upkeep and do not wait: three labs under 100 newcomers spent up to 5,550 B/s in the first minute (simulated).
The partners learn whose notes the node lists. A running node that is fetching a backlog vets nobody, so it goes on serving those members until their orders come, as before.

## When a revocation ends

| Option | Why not |
|---|---|
| Each node drops it when its clock passes the credential's end | A clock that is ahead drops it early, and one that is then put back takes the credential again. Books would differ by their clocks. |
| The same, but it remembers the latest end that it dropped | One wrong clock shuts good members out of that node for good, and books still differ. |
| **The authority signs a lapse** | Chosen. One order drops the revocations and voids the credentials, so a node that has either refuses the member, and nodes with the same orders have the same book. |

A lapse also ends every other reader's credential up to its time, so it must not be early. The authority signs one only if its clock and the median of the node's last callers both say that the time has passed, and that takes three callers. Of five labs with no laptops, only two had had that many (measured), so a tiny network may end none.
If all those are ahead together, readers are shut out until they renew. Nobody is revived, and no other kind of order can be dropped.

Only readers' revocations end. A publisher's decides whose claims count, and a keeper's whose votes do. The end is the latest of the member's lines in `members.log`, and no sooner than a whole lease from now, since a backup lacks the later renewals.
The authority keeps the ended orders, because an expired credential may ask to be renewed. It signs no lapse while the network has a revocation that it lacks, since it may have renewed that member.

## What is still slow

Thousands of *separate* orders take minutes to reach every running node, though no reader waits for them. A node that is given orders faster than they spread tells only of the newest each time, so 3,000 leave each partner some 200 holes, and each hole costs a search.

| 3,000 separate orders among nine nodes (simulated, one seed) | As it is | [Sweeping down from each hole](revocations-by-the-thousand-sweep.patch) |
|---|---|---|
| Revocations | 10 min 20 s | 5 min 29 s |
| Takedowns | 10 min 34 s | 9 min 50 s |

The sweep was not kept: it gains nothing for takedowns, and keeps nodes saying that they lack orders for longer. It was not run through the tests. The ceiling allows about 2.5 minutes (reckoned).
To do better, the authority would have to sign packed orders in place of separate ones, as a lapse takes the place of revocations.

# Changing configurations under the ceiling

Every keeper led one configuration and was in 24, so one death cost each of 47 keepers some 70 KB, and a restart of every lab 51,551 B/s.
Beside the gossip, the ceiling leaves storage about 100 KB in a bad minute. All figures are simulated.

**Heirs vote** ([margin.md](margin.md)), so no put or 404 waits for a change after a restart. The rest is about making a change cheap.

| Step | What it showed |
|---|---|
| Put the old protocol under the ceiling. Ask half of the members to back a proposal; send an heir in 5 bytes and a known member in 4; pull only where a history has news. | A boot of 24 had not ended after 75 s. Every leader needs the same few old members. |
| One leader for all of a network of up to 24 ("reconfig: work under the ceiling, with one leader for all of a small network"). | That boot took 2 s and 3 KB a node. But at least 16 of 120 storms failed, most of them among 30 to 60 keepers. |
| **One configuration for each block of up to six keepers** ("reconfig: let a block of neighbouring lists share a configuration and a leader"). | A quarter of the leaders at any size. 4 of 60 storms failed, and 1 of 100 once two bugs in "later" were mended. |
| A leader without room stands down for the next keeper. | The same stories failed with and without it, and the deputy must ask everybody afresh. Removed in "reconfig: stop leaders standing down". |

A block is an aligned half, quarter or less of the ring, so views agree on it with no word exchanged. The price: up to three members are off a key's list,
so a 404 looks for them sooner, and relays go to 27 keepers in place of 24. A rogue leader can hold up a block, which among six keepers or fewer is the whole ring.

**The ceiling was a token bucket** of 60 KB. The gossip of a boot emptied it, and no configuration opened for 15 to 30 s, though the minute had 200 KB left.
Counting the minute itself allows 137 KB at once. The gossip hurries only while it leaves room for a change.

**Saying "later" costs 250 bytes, and answering 340.** So a leader's calls are rationed where they start, and answered at a higher priority.

Wrong guesses: that fewer bytes a report would do (they gave a third, and we needed a factor of four); and that the code would shrink. It grew by two fifths.

## What is left

- A leader needs 30 to 50 KB for a change with many new members. If its gossip has used the minute up, as at a join address, its block waits.
- After a jump by a factor of *k*, each old member answers about 6*k* leaders, at 1.4 KB each (reckoned). A tree of ever narrower configurations would spread that.
- Proof of a rollback that comes after a write-off can still make a second order necessary.

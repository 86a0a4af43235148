# S7: many readers together deafened a keeper

**How it showed.** Twenty readers that each made as many calls as they might kept a keeper from hearing anybody else. Six used up its ceiling with gossip.
One token can be 300 members. Found by an independent review of 7103b56.

**Cause.** Every limit was for one member, as a fixed part of a table or of a rate. So each fell to a few members together:

| What | Fell to | Now |
|---|---|---|
| The table of calls | 20 | Readers, publishers and keepers each have their own. Once a quarter of one is taken, a caller gets a 1,024th of what is left. After 400 rogues that is still over 30 calls. |
| The ceiling | 6 | While it is short, all readers together are charged 1,725 B/s. Beyond that a reader is answered as if the ceiling were full, and is not charged. |
| Replies on the uplink | 9, since only eight debtors were remembered | All debtors are remembered, and they divide two shares among them. |
| Lookups held for others | 8 | A peer may always have two. |
| Sessions | 256 | Four for each member, once the table is half full. |
| Hashing of bodies that are not taken | about 20 for each core | Once all together waste 256 MiB a second, each may waste 1 MiB a second. An honest reader that has wasted 64 MiB there then waits too, and turns to another holder. |
| Checks of hellos | about 30 for each core | Three a second for each member, once 1,024 have come in that second. |

To drop readers beyond the crowd's share was rejected. Nothing tells 300 rogues that each gossip seldom from a node's neighbours, who would take it for dead.
To evict the greediest caller's calls was rejected too: the parts of a forgotten reply could be joined to those of the next.

**Tests.** `crowd_test.go` in `internal/rpc`, `TestSixReadersCannotUseUpTheCeiling` and the two `TestHundredsOfReaders` in `internal/mux`, the two `TestHundredsOfMembers` in `internal/link`,
`TestHundredsOfPeersCannotKeepANodeFromPassingLookupsOn` and `TestHundredsOfReadersCannotHaveAHolderHashWithoutEnd`. Each fails without its fix.

**Cost.** By calculation: a table of calls can hold 59 MB under attack, where the one table held 15. Under attack an honest reader has about 15 calls a second at the victim.
The brief answers to a crowd are maintenance beyond the ceiling, as its requests are, which no node can prevent. No message or format changes.

**What is left.** Some thousands of members with the same rights still fill a table. A crowd can still fill a link, or keep a processor busy, by sheer volume.

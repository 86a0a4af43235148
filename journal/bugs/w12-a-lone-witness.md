# W12: a lone witness that is no keeper was missed

**How it showed.** Found by an independent review of 7103b56. One laptop of 150 had talked to the lab machines, which were then all rolled back. It was in reach, and blobs got 404.

**Cause.** A restarted keeper greeted 16 members, and a witness never called by itself. An old disk cannot know who its witnesses are. A late proof is of no use either, since the heirs have handed off by then.

| Option | Verdict |
|---|---|
| The keeper greets everybody | About 800 bytes for each member (modelled), and no guest can be called. |
| A witness calls when its view shows a restart | A laptop's view is up to two minutes old, and every reader would call every lab each morning. |
| **The keeper says where its log began, and that spreads as a rumour** | Chosen. Only a node with a stamp from beyond that point calls, so a plain restart draws nobody. |

**Fix.** Package `storage/witness`. Each node tells eight others. A guest asks for the news, and so does a node that has just started or has found a keeper again. The keeper waits six seconds for the calls.
The rumour names no address, or any member could aim the witnesses at a victim, and false alarms about one keeper have a quota.

**Cost.** Modelled: about 700 bytes sent by each node for one keeper's restart, and at most 12 KB at once and then 100 bytes a second. A guest that has talked to a keeper spends up to 170 bytes a second on asking,
and a member gives turns so that guests cost it about 300. Readers may now send the greeting, whose body has changed.

**Where the news finds no room.** That of thousands of restarts at once does not fit under the limit on maintenance, and any member can crowd it out with false news.
A witness that was not greeted was then missed, as before.

| Option | Verdict |
|---|---|
| Every keeper waits longer | More time gives the news little more room, and every power cut would pay. |
| A late proof leaves a gap | The 404s before it are still false. One late proof must leave no gap, and the list by which to count several is retired by then. |
| A crowded witness calls every keeper that it has a stamp of | About a thousand calls to each lab, every morning (reckoned). |
| **It calls by lot, and each old disk earns three calls more** | Chosen (`witness/sample.go`). A lone witness matters only where most of a list is old, and then the calls reach them all. After a plain restart they come to one in four seconds. |

A keeper waits for those calls, for up to 14 s, while most who answer its greetings say that they have no room. A first form waited on any such answer.
It failed `TestServiceReturnsSoonAfterEverybodyRestarts`, where some of 160 nodes are at their ceilings and the rumours spread well without them.
A second form also waited where it had greeted every member. Under a power cut every 12 s its heirs then never handed off, and `TestATermOfPowerCutsStopsNoPut` ended in doubt.
That price remains in a larger network: for those 14 s, a list of heirs may not bear the loss of a campus.

That costs 404s and confirmed names up to 8 s more after a restart of some eighty keepers. Puts do not wait, since a new list opens meanwhile. A crowded witness spends about 500 B/s, while its ceiling has room,
and a waiting keeper greets once a second (both reckoned). The answer to a greeting has a byte of flags.

The calls are drawn by lot, so they are no proof. A witness with stamps of many keepers, of which few were restored, is likely to miss those few while the rumours are crowded out.
That gives a false 404 only if the few are nearly all of some list, and no other member of it is in reach. [A test shows that](the-bounds-of-a-witness.md#calls-by-lot).
`TestALoneWitnessIsHeardWhenNobodyHasRoomForRumours` failed without this, and passes on 10 seeds of 10 (simulated).

**Tests.** `witness_stories_test.go` in `internal/sim/storm`: a witness among 150 and 200 laptops, a guest, one that starts with the labs, and labs at new addresses. In most, gets begin as the labs start.

**A regression on the way.** Newcomers at first asked for the news too, though they had witnessed nothing. The trial `consortium` then had 5,088 B/s as a crowd joined (simulated), and it passes now that they do not.
How much of that excess was theirs was not measured.

# A lab that drops large packets counted as live

**Found by** an independent test of repair, on real processes.

**How it showed.** One lab's link dropped every packet of over 1,000 bytes, so it could send no blob. A minute after another lab had died, `health` still counted three copies of each blob. Two more deaths left a blob unreadable. Nothing was lost from disk, and at 1,280 bytes all works.

**Cause.** A partner is live by its heartbeat alone, which has about 100 bytes. No failed transfer changes that.

**Fix.** A holder greets a keeper with a full datagram every five minutes, and every minute while it has lately lost a partner. If that is not answered, and a small greeting is at its first try, it goes on to the next keeper.
After four such in a row, the last on its own campus, it acts like a node whose disk cannot be read: it rests, its copies do not count, and it has the problem `mtu`. One full datagram that is answered ends that.

The holder judges itself, because for each partner to judge it would cost sixty times the upkeep. The verdict only takes copies out of the count, so it can make nobody delete one.
A narrow path between two campuses was left alone, since both sides would otherwise resign: [that was mended later](a-narrow-uplink-was-never-judged.md).

**Cost.** About 1.4 KB in five minutes for each holder, sent or received twice over, and no new message. The copies count for up to five minutes more, or about a minute after another holder's death. With only two keepers in view neither can tell whose link it is.

**Tests** (simulated). `TestTheCopiesOfALabThatDropsLargePacketsAreReplaced` and `TestALabCountsItsCopiesOnlyWhileItsLinkPassesLargePackets` fail without the fix. `TestChanceLossMakesNoLinkSeemNarrow` loses 15% of all packets for half an hour.

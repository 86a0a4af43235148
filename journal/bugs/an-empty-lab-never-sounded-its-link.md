# An empty lab never found that its link drops large packets

**Found by** an independent test of the clients, on real processes. It is a hole in [an earlier fix](a-lab-that-drops-large-packets.md).

**How it showed.** A lab joined on a link with an MTU of 1,200. It stayed a keeper and a home, a tenth of a student's gets took 4 s, and `health` said that all was well.

**Cause.** Only a node with copies sounded its link, and this one could receive none.

**Fix.** Every keeper does. That costs an empty one 1.4 KB in five minutes.

**Not mended.** A laptop on such a link gets 503 for every blob, and no problem is named: the protocol needs 1,227 bytes. The students' guide now says so. For every laptop to sound its link would cost each keeper some 100 B/s (reckoned).

**Test.** `TestALabWhoseLinkWasAlwaysNarrowFindsThatOut`, simulated, which fails without the fix. The finder's script passes.

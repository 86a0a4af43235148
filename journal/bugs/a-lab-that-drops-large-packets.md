# A lab that drops large packets counts as live (open)

**Found by** an independent test of repair, on real processes.

**How it showed.** One lab's link dropped every packet of over 1,000 bytes, so it could send no blob. A minute after another lab had died, `health` still counted three copies of each blob. Two more deaths left a blob unreadable. Nothing was lost from disk, and at 1,280 bytes all works.

**Cause.** A partner is live by its heartbeat alone, which has about 100 bytes. No failed transfer changes that.

**A fix** could have a keeper call a few others with a full datagram now and then, and stop counting its own copies while only small ones are answered. It needs a new message and some upkeep, and has not been tried.

**Test.** `TestTheCopiesOfALabThatDropsLargePacketsAreReplaced`, marked.

# The judge gave a clone its original's vote

**How it showed.** Storm 52202785 at a08ceebe broke "no false 404" (simulated). Six keepers of eight were cloned, and the originals cut off. The operator wrote all eight off on the side of the clones.
Those drew new disks, opened a list by the order, and took a put. An original beyond the cut then said 404.

**The 404 is real,** and is the first of [the cases that cannot be promised](../../docs/promises.md#what-cannot-be-promised): a write-off of keepers that still run beyond a cut.

**Why it was not counted as that.** The judge asked whether any run with a confirmer's id could vote, and the originals could. So it took the clones for a quorum of the old list, which needed no write-off, and should have stood.
The same mistake would have let it pass a put that clones had acknowledged with no quorum.

**Fix.** A confirmer counts only by a run of its own machine. No node's code changed. The storm then passes, with 11 such 404s counted apart.

**Test.** `TestClonesAreNoQuorumThoughTheirOriginalsRun`.

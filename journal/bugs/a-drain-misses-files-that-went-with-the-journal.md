# A drain misses files that went with the journal (open)

**How it showed.** A review pointed it out, and the test reproduces it. A node starts on a bare mount point, and is drained. It says that it can go, though its disk may have a last copy.

**Cause.** The node learns what it should have from its own journal, which is on the missing disk. To itself and to the network it is an emptied machine.

**Fix.** None has been built. The drain could ask after every key in its index, but that reads many times its share, and waits for ever on blobs that were lost elsewhere. To do so only after an empty start needs a lasting record that the network knew another disk of this node.

**Tests.** `TestADrainWaitsForLastCopiesThatAreAwayWithTheJournal`, which is marked as expected to fail.

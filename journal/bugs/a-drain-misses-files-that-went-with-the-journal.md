# A drain missed files that went with the journal

**How it showed.** A review pointed it out, and the test reproduces it. A node starts on a bare mount point, and is drained. It says that it can go, though its disk may have a last copy.

**Cause.** The node learns what it should have from its own journal, which is on the missing disk. To itself and to the network it is an emptied machine.

**Fix.** The node [remembers its disk](a-restart-forgets-a-missing-volume.md), and then passes neither `drain` nor `ok-to-stop --for-good`, and `authority lost` waits for it.
Where nothing tells a mount point from an emptied folder, a node whose folder began empty asks the leaders before it which blobs it may have held, before it lets itself be wiped. It waits for each that no other machine can read.

We first asked only for the records that name the node, but a put's record names three holders. So a leader also lists those for whose fourth copy the node is next in line.

**Cost.** A flag in the question for losses, and once in each process some 33 bytes for each blob of the node's share (reckoned). A leader of v0.3.0 does not answer it, so such a drain waits for its upgrade.
An emptied machine whose blobs are truly lost is not drained until they are published again or taken down.

**Limits.** Without the record of its disk, a fourth copy is missed if the keepers have changed since it was placed, and `authority lost` takes the machine for emptied.

**Tests.** `TestADrainWaitsForLastCopiesThatAreAwayWithTheJournal` and `TestMachinesThatCameBackEmptyMayBeWipedOnlyOnceWhatTheyHeldIsSafe`.

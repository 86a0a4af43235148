# A late disk that took no copy hid those beneath it

**How it showed.** An independent test of the operator's tools mounted full or read-only disks under four running labs. Up to 70 of 100 blobs then got 503, though other labs had room, and a stop left them beneath the mounts without a word. A disk whose `orders` could not be opened ended the nodes.

**Cause.** A copy beneath a mount counted only once it had been written to the new disk. And the trial of a new folder opened none of its files.

**Fix.** A copy that cannot be fetched is served where it lies, and the node hands its copies over as in a drain until none is left there. The trial opens the journals and lists the store. A stop logs what it leaves.
Not to move to such a disk would have left that disk's own copies unserved, and done nothing for a volume at `store/`.

**Cost.** Meanwhile the node also hands over copies that are safe on its disk, and its votes.

**The script** boots labs without their disks, which [now take no puts](a-restart-forgets-a-missing-volume.md). The copy that we ran adds `must("rm %s.mounts" % n.cred)` after its `umount`.

**Tests.** `TestCopiesThatALateDiskRefusesAreServedAndHandedOver` and `TestANodeDoesNotMoveToAFolderOnWhichItCouldNotStart`.

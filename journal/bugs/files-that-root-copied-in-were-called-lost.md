# Files that root had copied in were called lost

**Found by** an independent test of the upgrade, on real processes. Root copied 20 blobs' files into `store/`, as the changelog said, and the service could not read them. No node said so, and `authority lost` called all 20 lost. A takedown then erased four sound copies of each.

**Cause.** A get asked the store whether a copy was only out of reach. The audit asked only the inventory, which knows nothing of files that are set aside.

**Fix.** The audit has the store's list too. A holder that has too many such copies to name says that it may have any. A node that may not read files reports `denied`, and the advice now includes the `chown`.

**Cost.** A blob whose last file lies on a bad sector is out of reach, and not lost, until somebody deletes that file.

**Tests.** `TestABlobWhoseFilesCannotBeReadIsOutOfReachAndNotLost` and `TestANodeSaysSoWhileItMayNotReadFilesOfItsStore`.

# H5: the manual's write-off was refused after every disk was emptied

Found by an independent review of 7103b56.

**How it showed.** The manual says to name all keepers. The command refused at each of them, since "the node at --api is not gone".

**Cause.** That check took a running node for a machine that is not gone, though its disk was.

**Fix.** It refuses only if the node has its votes and does not report itself as missing.

**Cost.** None.

**Test.** `TestTheManualsWriteOffWorksAfterEveryDiskWasEmptied` in `cmd/driftwood`.

# A fresh start undid every revocation and takedown

**How it showed.** All five labs of a small network were reimaged, and written off as the manual says. A blob that had been taken down could be put again, a revoked member could put, and `doctor` said for ever that the network was not founded.
Found by an independent check of the operator's tools.

**Cause.** Orders live on the nodes' disks, and no command gave the old ones again.

**Fix.** If keepers lack their history, `write-off` first hands the node every revocation and takedown in the authority's folder that it lacks, and the founding.
At first it did so only if the founding was lacking. A second independent check showed that one stale laptop brings that.
Until the write-off such a network takes no put, and it has no blob.

**Cost.** An order that was signed, but never reached a node, took effect then too, which [erased a blob](a-refused-takedown-was-carried-out.md). It no longer does.

**Test.** `TestAFreshStartUndoesNoOrder` in `cmd/driftwood`.

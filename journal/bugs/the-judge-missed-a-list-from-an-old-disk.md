# The storms' judge missed a list that an old disk had brought back

**How it showed** (simulated). Storm 70000089 broke "a put has a quorum" at c37befe8.

**Cause.** The put had a quorum in its fallback partition, in a list with no margin that the whole campus had from rolled-back disks. The judge knew lists from writes, and from a blob's first record on each machine. A rollback is no write, and the alias was the second record. It also read the confirmers' present lists, but only for the next put.

**Fix.** It counts those for this put too, if the process that confirmed still runs, and its disk was ever restored or cloned. The product is unchanged.

**Test.** `TestAListThatWasNeverWrittenCountsOnlyIfAnOldDiskHadItForThePut` tests the judge's rule. The storm itself has been dealt anew.

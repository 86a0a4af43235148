# A put was acknowledged with a holder whose disk had died

**How it showed.** The first holder of a large blob had its copy. Its volume then hung, or its files were deleted, while the others were still fetching. Up to 28 s later the put said 201 and named it.
Two crashes then lost the blob. Found by an independent check of the disks; 7103b56 does the same.

**Cause.** A put asks its holders again before it is acknowledged, but they answered from memory.

**Fix.** It asks with a call of its own, *confirm*, and the holder opens the file and reads its last byte. If that fails, or takes over two seconds, another keeper takes its place.

**Cost.** One new kind of call, under link version 6. A put that takes over 0.4 s costs each holder one or two small reads. The bytes are not hashed again: rot is left to the scrub.

**Test.** `TestAPutCountsNoHolderWhoseDiskHasDiedMeanwhile`.

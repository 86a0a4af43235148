# A look into the page cache stopped the whole process

**How it showed.** A lab's disk hung, and its user read some 130 blobs that were not in memory. The process then stood still until the disk returned: no get, no `/readyz`. Found by an independent test of the limits.

**Cause.** `preadv2(RWF_NOWAIT)` was made as a raw system call, as one that cannot wait. For a page that is not cached it starts a read-ahead, which sleeps once the disk's queue is full. A raw call keeps its processor, so the next collection stopped all the others.

**Fix.** A file is opened for a peek only if `cachestat` (before Linux 6.5, `mincore`) says that all its pages are in memory, and is read no further than that. The calls are raw only for a small body that is read under the node's lock, and only while no read is overdue.

**What is left.** A page that is evicted in the microsecond between those two calls, while the queue of a disk that has not yet been seen to hang is full, would still stop the node.

**Cost.** See [one way to the disk](../decisions/one-way-to-the-disk.md).

**Tests.** `TestAFileThatIsNotAllInMemoryIsNotOpenedForAPeek` in `internal/disk/vfs`, and `TestRawSystemCallsAreOnlyWhereNoneSleeps` in `internal/rules`.

# A look into the page cache stopped the whole process

**How it showed.** A lab's disk hung, and its user read some 130 blobs that were not in memory. The process then stood still until the disk returned: no get, no `/readyz`. Found by an independent test of the limits.

**Cause.** `preadv2(RWF_NOWAIT)` was made as a raw system call, as one that cannot wait. For a page that is not cached it starts a read-ahead, which sleeps once the disk's queue is full. A raw call keeps its processor, so the next collection stopped all the others.

**Fix.** A file is opened for a peek only if `cachestat` (before Linux 6.5, `mincore`) says that all its pages are in memory, and is read no further than that. No call on a file is raw any more, so a page that is evicted between the two calls holds up one caller at worst.

**Cost.** See [one way to the disk](../decisions/one-way-to-the-disk.md).

**Tests.** `TestAFileThatIsNotAllInMemoryIsNotOpenedForAPeek` in `internal/disk/vfs`, and `TestNoFileIsTouchedByARawSystemCall` in `internal/rules`.

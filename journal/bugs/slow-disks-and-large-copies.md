# A slow disk never sent its largest copies

**How it showed.** A source reads and hashes a whole body before it sends any. A client gave it 2.6 s for 64 MiB, and a repair 12 s. Each try began afresh,
so such a copy on a disk under 5 MB/s could be neither read nor repaired. Found by reading, in an independent check of the disks, and then reproduced by the test.

**Cause.** A fixed deadline on work that was making progress, and that was thrown away when it ended.

**Fix.** A repair allows for a disk of 600 KB/s. A body of 4 MiB or more that took over a second to open stays in hand for over a minute, so that the next try finds it ready.

**Cost.** A repair misses a source that dies before its first byte later: after two minutes for 64 MiB, and 13 s for 2 MB. Up to eight bodies stay in hand unused.
A client whose only source has such a disk still gets 503 until the body is open. No format or message changes.

**Tests.** `TestARepairWaitsForASlowDiskToOpenTheLargestBody` and `TestALargeBodyThatWasSlowToOpenIsReadyForTheNextTry`.

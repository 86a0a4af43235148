# A zip can break off for want of room

**How it showed.** By reading, and in tests of the gateway. The client sees the broken connection, so no zip looks whole that is not.

**Cause.** A zip learned some of its needs after its answer had begun, when it may not wait: the paths that [a second's walk](a-zip-of-deep-folders-took-gigabytes.md) did not reach, and the list of parts of a file over a gigabyte.

**Fix.** Both needs are gone, so the count of entries says beforehand what a zip will hold.

- A zip keeps only what each path adds to the one before, which is one name at most. `archive/zip` keeps whole paths, so the gateway now writes the format itself. The walk beforehand, and the limit on paths, are deleted.
- Every reader of a file holds 256 lines of a list, and reads the list again for more. It takes no room for them.

A whole walk beforehand can take longer than a call may, and room for the largest list in every zip would admit too few for a class. Neither was built.

**Cost.** About 130 lines. A list is read once more for each 256 parts, which is about 500 MB. Every name is now flagged as UTF-8, also one in ASCII.

**Tests.** `TestAZipOfLongPathsDoesNotBreakOffOverASlowLink` and `TestZipsThatHaveBegunFindRoomForAHugeFile` failed without the fix.
`TestAZipHasTheBytesThatTheStandardLibraryWrites` covers 70,000 entries and 4 GiB, and `TestListsLongerThanAReaderHoldsYieldEachPartOnce` the lists.

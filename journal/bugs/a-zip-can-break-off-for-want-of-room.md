# A zip can break off for want of room (open)

**How it showed.** By reading, and in tests of the gateway. The client sees the broken connection, so no zip looks whole that is not.

**Cause.** A zip learns some of its needs after its answer has begun, when it may not wait: the paths that [a second's walk](a-zip-of-deep-folders-took-gigabytes.md) did not reach, and the list of parts of a file over a gigabyte.

**Why it is open.** No fix was tried. A whole walk beforehand can take longer than a call may, and room for the largest list in every zip would admit far fewer of them.

**Test.** `TestAZipOfTooLongPathsIsRefusedOverASlowLinkToo`, `TestZipsThatHaveBegunFindRoomForAHugeFile`.

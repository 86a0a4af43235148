# What lay beneath a late mount outlived takedowns and unfollows

**How it showed.** In an independent test of late mounts, a blob that was taken down stayed on the system disk, though it was never served. An unfollowed course came back at the next late mount.

**Cause.** [Nothing is deleted beneath a mount](a-late-mount-deleted-the-store.md), and `pinned.Carry` cannot tell a set that it has carried before from a new one.

**Fix.** A copy beneath a mount is still the node's. It is fetched if the store lacks the blob, and deleted whenever the node gives the blob up, which is right even if both names are one file. So no mark is needed of what has been fetched.
The cache beneath is emptied, and so are the blobs of a followed course once the disk has them. The disk lists the sets that were carried to it, by their random tags, and one that it has since abandoned is erased beneath too.

**Cost.** If the disk was mounted by mistake, cached and followed blobs are fetched again.

**Limits.** A later process reaches beneath [only as root](a-stop-left-copies-beneath-a-mount.md). Followed blobs stay beneath if the disk has a set with the same tag, since that may be a second view.

**Tests.** `TestATakedownReachesBeneathALateMount`, `TestASetThatWasAbandonedIsNotCarriedAgain` and `TestAReaderTakesItsCoursesAndEditionsAlongToALateDisk`.

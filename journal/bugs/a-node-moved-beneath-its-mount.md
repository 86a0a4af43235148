# A node whose disk had dropped off moved to the bare mount point

**How it showed.** An independent test of the fix for [late mounts](a-disk-that-was-mounted-late.md) unmounted four labs' disks. A minute later each node took puts on its mount point, with no trouble, and the next boot hid them.
`authority lost` then called the blobs on such a disk lost, and `ok-to-stop --for-good` passed the machine.

**Cause.** A timer decided that the disk would not come back.

**Fix.** A node notes where its folder's disk is mounted, and takes no folder while nothing is mounted there. The same holds for a volume at `store/`.
It leaves only `store.stranded` on the mount point, so that a node which is restarted there knows which copies it lacks.

**Cost.** A machine whose disk has gone for good stores nothing until it gets another, or is restarted. Two `statx` for each copy that is not on the root file system, not measured.

**Limits.** Only Linux tells. A node that is *started* without its disk still takes puts on the mount point.

**Tests.** `TestANodeNeverMovesToTheBareMountPointOfItsDisk` and `TestNoCopyIsTakenOnTheBareMountPointOfTheStore`.

A new folder also inherits the list of files that had vanished from the old one, which it used to drop: `TestFilesThatHadVanishedStayVanishedInTheNextFolder`.

[One rule](a-restart-forgets-a-missing-volume.md) has since replaced this fix, with its limits.

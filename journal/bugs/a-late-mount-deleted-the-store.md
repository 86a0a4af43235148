# A late mount made a node delete its whole store

**How it showed.** An independent test of the fix for [late mounts](a-disk-that-was-mounted-late.md) gave `store/` a volume of its own, and mounted that again on the late disk. Four labs went from 160 files to none, and 40 of 40 acknowledged blobs were lost. No release had the bug.

**Cause.** The node deleted each copy beneath the mount once the new store had a sound file of that name. Both names were one file.

**Fix.** Reopening a folder deletes nothing. To compare devices and inodes would not do: a share that is mounted twice, or an overlay, shows one file under two identities.
Three more deletions went for the same reason. Followed courses stay in the old folder. The log that a moved one replaces is kept as `journal.replaced`.
A rescue that fails no longer removes the name that it was writing, which is its own source if the store's volume has been mounted meanwhile.

**Cost.** What was written beneath a mount takes room there until an operator deletes it, and takedowns do not reach it while it is covered.

**Tests.** `TestALateMountThatShowsTheSameStoreDeletesNoCopy` and `TestARescueThatFailsLeavesTheFileThatItCopiesFrom`.

# A node's note kept its disk from being mounted again

**How it showed.** An independent test of [the fix for dropped disks](a-node-moved-beneath-its-mount.md) unmounted a mergerfs pool. The node left `store.stranded` on the mount point, and FUSE 2 mounts over no file. It was never released.

**Fix.** If the disk was FUSE, that list goes to the run folder, from where the next start takes it. Other disks keep the mount point, which outlasts a reboot.

**Cost.** After a reboot without such a disk, or with no run folder, the node does not know what it lacks. Each time, a few descriptors stay open until they are collected.

**Test.** `TestAMountPointThatMustStayEmptyDoesSo`. It mounts no FUSE, so it does not cover how that is recognized.

[One rule](a-restart-forgets-a-missing-volume.md) has since replaced this fix, with its limits.

# Two more ways led to a bare mount point

**How it showed.** An independent test of [the first fix](a-node-moved-beneath-its-mount.md) dropped volumes at `store/` that had been mounted late, and disks whose mount points were mounts themselves, as a container's volume is.
The nodes took puts on what lay beneath, and the next boot hid those copies.

**Cause.** The store noted its mount only when it was opened. And any mount at that place passed for the disk.

**Fix.** The store notes a late volume too. The mounts that a disk hid count as its bare mount point, unless they show the same folder.

**Cost.** A node that has moved to a disk which was mounted over its own by mistake needs a restart once that is unmounted. One more `statx` for each copy where mounts are stacked, not measured.

**Limits.** Stacked mounts are told apart from Linux 5.8 on, and only where `statx` and the mount table name the same device, which they do not on btrfs.

**Test.** `TestWhatLayBeneathAVolumeTakesNoCopyUntilThatIsBack`.

[One rule](a-restart-forgets-a-missing-volume.md) has since replaced this fix, with its limits.

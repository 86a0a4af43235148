# A restart forgot that a volume was missing

**How it showed.** An independent test restarted four labs whose disks had dropped off. They took puts on the bare mount points, `health` was content, and the next boot hid those copies.
By reading, such holders also let a get say "lost", past which a publisher signs.

**Cause.** Only the running process knows that a disk belongs there, and a restart is also how an operator says to do without it.

**Fix.** One rule replaces four patches: as many disks must be mounted on the way to a folder as there once were. They are counted in the mount table, by the different folders that they make the path name.
So a sandbox's view of the same folder is no disk, and stacked mounts need no help from `statx`, which gave none on btrfs or before Linux 5.8.
The count for the data folder is kept beside the credential, and that for `store/` in the data folder. The folder has a copy of its own count, so one that was moved off its disk is not taken for a mount point.
A node that starts without its disk is as one whose disk is dead: it has no vote, takes no copy, calls nothing lost, and may not be drained or wiped. To give a disk up, the operator deletes the file.
The lists of keys that a node left on the mount point, in the run folder and in `store.stranded` are gone. The log already tells which copies are missing.

**Cost.** A restart no longer gives up a disk, nor one that was mounted by mistake. One more `statx` for each copy on a volume at `store/`, not measured.

**Limits.** Only Linux tells. If the credential's folder is read-only, the count is kept in the account's `~/.local/state/driftwood`: `TestANodeWhoseCredentialsFolderIsReadOnlyRemembersItsDisk` and `TestANodeThatMayNotWriteBesideItsCredentialRemembersItsDiskAtHome`. A process that can write to neither has nothing that outlasts a reboot without the disk, and warns at its start. Btrfs and old kernels were not run: a test reads their tables.

**Tests.** `TestANodeThatIsRestartedWithoutItsVolumeStillMissesIt`, `TestANodeThatStartsWithoutItsDiskTakesNoPutAndMayNotBeWiped`, `TestAFolderThatWasMovedOffItsDiskDoesWithoutIt` and `TestDisksAreCountedByTheFoldersThatTheyShow`.

# A node wrote beneath a disk that was mounted late, and never used one that came back

**How it showed.** An independent test on real processes mounted each lab's data disk just after its node had started. 30 puts were acknowledged, and after the next boot all 30 got 503.
The same node filled the system disk past its floor. A disk that dropped off and was mounted again was not used until a restart.

**Cause.** The node opens its folder once, and writes through that handle. Nothing checked that the path still named it. Syncs of directories and the measure of free space went by path, and so to the other disk.
The lock had the same fault: once its file was deleted, a second node could take the folder.

**Fix.** Everything goes through the handle, and every sync of a directory or of the log ends by comparing the handle with the path. If they differ the sync fails, and the node reports `disk`.
It then starts anew, within the process and on the same ports, as soon as it can claim the folder that the path names. It gives an empty mount point a minute, since its disk may come back.
It takes its copies, orders, followed courses and remembered editions along. A volume that is mounted late at `store/` gets the copies beneath it too. A deleted lock is taken again.

Two logs cannot be merged, so one is chosen. The log beneath a mount moves to the disk if its run has become a member and no list waits for the disk's own log. Otherwise the disk's stays, and counts as damaged if it is an old copy of the one that was in use.
A first design moved any log that believed itself a member. One left beneath the mount weeks ago believes that too, and would have replaced the current one.

[Nothing is deleted](a-late-mount-deleted-the-store.md) from the old folder.
`service install` adds `RequiresMountsFor`. Free space is counted in `Frsize` on Linux, which differs from `Bsize` on shared folders; that was read, and not run.

**Cost.** One `stat` for each sync of a directory, and a `stat` and an `open` for each of the log, not measured. Reopening took 10 to 20 ms with 120 copies (measured). It closes clients' connections, and counts as a reboot.

**Limits.** A process that [dies](a-stop-left-copies-beneath-a-mount.md) between the mount and the end of the copying leaves the rest beneath the mount, and so does a machine that is rebooted before its disk is ever mounted. To the network that is a lost disk.
Only Linux tells a covered folder from a moved one, so elsewhere the log never moves.

**Tests.** `TestDisksThatAreMountedLateGetTheCopiesAndTheVotes`, `TestVolumesThatAreMountedLateAtTheStoresGetTheCopies`, `TestOldCopiesThatAreSwappedInUnderRunningNodesLoseNoBlob`,
`TestNoPutIsTakenWhileThePathNamesAnotherFolder`, `TestANodeTakesAlongWhatItHadAndKnowsAnOldCopyOfItsFolder`, `TestAFolderWhoseLockWasDeletedIsLockedAgain` and `TestNothingIsDurableInAFolderThatItsPathNoLongerNames`.

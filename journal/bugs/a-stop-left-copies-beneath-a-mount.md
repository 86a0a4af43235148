# A node that ended just after a late mount left copies beneath it

**How it showed.** An independent test of the fix for [late mounts](a-disk-that-was-mounted-late.md) mounted four labs' disks, and restarted the nodes while they copied. Up to 267 of 400 acknowledged blobs got 503, and nothing said where they were.

**Cause.** Only the process that opened the covered folder can still read it. A stop ended the copying, and the list of what was left was only in memory.

**Fix.** A node that is told to stop finishes the copying first. If it has not yet seen the mount, as after `mount && systemctl restart`, it reopens its folder just for that.
The keys that it lacks are in its log before the first is copied. It reports `vanished`, with the way to get at the files, until each has come or is found on three other machines. Drains wait for them too.

**Cost.** Such a stop takes as long as the copying, so the service's unit allows an hour. Every stop makes a few `stat` calls more. Not measured.

**After a kill,** a process with the right to mount looks beneath at its start. One thread takes a private copy of the mounts, and unmounts them there one by one. Folders of another network, or of a node that runs, are left alone.
A covered volume that has copies stays busy while the node runs.

**Without that right** the kernel shows nothing beneath a mount, by design: a user namespace locks the mounts that it inherits, and opening by handle takes a capability. So no such process can fetch or erase those files by itself.
It used to take the new disk for an emptied one, said nothing, and let its blobs be called lost. Now the count beside the credential also notes a folder with no disk. If the count has grown and the folder has no journal, the node writes `covers` there.
While that file exists it reports `vanished`, and answers for every blob that its copy may be out of reach. The advice is to unmount, start the node and mount again, after which it fetches the copies and deletes the file.

**A new file system belongs to root,** as an independent test of the package found. The service could not open it, rested, and said only that the volume should be checked. A restart then gave the disk to the account and hid the copies: 50 of 50 blobs, where four labs did so in turn (measured).
Its warning now asks for the `chown`, and the unit does that before it stops the node, which then brings the copies along. Under systemd, in an emulated Debian 12, the packaged unit brought 50 of 50 along, both after the warning and with a restart straight after the mount (measured).
A node that is restarted in some other way, against its warning, finds `covers`, as above. The unchanged case does that, and its blobs are then out of reach until the operator follows the advice. `TestANodeAsksForANewDiskThatBelongsToRootAndCountsAsFailingMeanwhile` shows the warning and the rescue.
We also had such a node drain, and took that back after another independent test: `health` then said that all was well, and where all labs were covered no keeper was left, so half the gets failed.

**The system's service** gets a bind mount of `/var/lib` without the mounts in it, in its own namespace. A node looks in the table of mounts for any such view of a covered folder, and fetches from there as root would.
Under systemd, a disk that was mounted over the stopped service had all 50 copies two seconds after its start (measured). A container may refuse that mount, and systemd would then not start the node, so the unit does without it in one.
It shows nothing of a disk that a second one covers, or of a `data` folder elsewhere.

**Limits.** Until the operator has done that, takedowns do not reach beneath, and no blob among its neighbours is called lost. A disk that has a journal of its own is taken for the folder's copy. Followed courses are not fetched from beneath after a kill.

**Tests.** `TestANodeThatIsStoppedJustAfterAMountBringsItsCopiesAlong`, `TestTheNextProcessKnowsWhichCopiesWereNotRescued`, `TestANodeThatIsKilledJustAfterAMountFindsItsCopies` and `TestOnlyANodesOwnCopiesAreFetchedFromBeneathAMount`.
`TestANodeWithoutTheRightToMountFindsCopiesThatWereCoveredWhileItWasDown` follows the advice on a real process. `TestANodeThatCoversItsFormerFolderCallsNoBlobLostUntilItIsToldThatNothingLiesThere` has the verdict.
`TestANodeThatIsShownTheParentOfItsFolderFetchesCoveredCopiesUnaided` and `TestACoveredFolderShowsOnlyThroughAnotherMountOfItsDisk` have the view.

## No fix without a right

A process reaches a file by a path, by a descriptor, or by a handle. Every path through the mount point leads to the new disk, and descriptors ended with the last process. A handle takes `CAP_DAC_READ_SEARCH`.
A new path takes a mount, and in a user namespace the kernel refuses any that would uncover what its inherited mounts hide. That is a guard, which `mount_namespaces(7)` documents.
So the node needs a right, a view that somebody with that right has made, or a second name for each copy outside its data folder. The last would keep copies, taken-down ones too, after an operator has deleted that folder, and it fails where the folder is its disk's root.

So this is [a limit](../../docs/promises.md#what-cannot-be-promised), and the marked test that demanded the copies unaided has gone. The one that follows the advice stays.

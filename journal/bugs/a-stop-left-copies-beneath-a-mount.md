# A node that ended just after a late mount left copies beneath it (open without root)

**How it showed.** An independent test of the fix for [late mounts](a-disk-that-was-mounted-late.md) mounted four labs' disks, and restarted the nodes while they copied. Up to 267 of 400 acknowledged blobs got 503, and nothing said where they were.

**Cause.** Only the process that opened the covered folder can still read it. A stop ended the copying, and the list of what was left was only in memory.

**Fix.** A node that is told to stop finishes the copying first. If it has not yet seen the mount, as after `mount && systemctl restart`, it reopens its folder just for that.
The keys that it lacks are in its log before the first is copied. It reports `vanished`, with the way to get at the files, until each has come or is found on three other machines. Drains wait for them too.

**Cost.** Such a stop takes as long as the copying, so the service's unit allows an hour. Every stop makes a few `stat` calls more. Not measured.

**After a kill,** a process with the right to mount looks beneath at its start. One thread takes a private copy of the mounts, and unmounts them there one by one. Folders of another network, or of a node that runs, are left alone.
A covered volume that has copies stays busy while the node runs.

**Open.** The kernel shows nothing beneath a mount to the service, which has no such right. Since [a node takes no copy without its disk](a-restart-forgets-a-missing-volume.md), this now takes a disk that it has never had.
Its unit could give it a view, by `BindPaths=` with `norbind`. That was not tried, since the test machine does not boot with systemd. Followed courses are not fetched from beneath after a kill.

**Tests.** `TestANodeThatIsStoppedJustAfterAMountBringsItsCopiesAlong`, `TestTheNextProcessKnowsWhichCopiesWereNotRescued`, `TestANodeThatIsKilledJustAfterAMountFindsItsCopies` and `TestOnlyANodesOwnCopiesAreFetchedFromBeneathAMount`.
`TestANodeWithoutTheRightToMountFindsCopiesThatWereCoveredWhileItWasDown` is marked.

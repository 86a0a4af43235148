# A node that ended just after a late mount left copies beneath it (open for a kill)

**How it showed.** An independent test of the fix for [late mounts](a-disk-that-was-mounted-late.md) mounted four labs' disks, and restarted the nodes while they copied. Up to 267 of 400 acknowledged blobs got 503, and nothing said where they were.

**Cause.** Only the process that opened the covered folder can still read it. A stop ended the copying, and the list of what was left was only in memory.

**Fix.** A node that is told to stop finishes the copying first. If it has not yet seen the mount, as after `mount && systemctl restart`, it reopens its folder just for that.
The keys that it lacks are in `store.stranded` before the first is copied. It reports `vanished`, with the way to get at the files, until each has come or is found on three other machines. Drains wait for them too.

**Cost.** Such a stop takes as long as the copying, so the service's unit allows an hour. Every stop makes a few `stat` calls more. Not measured.

**Open.** A kill, a crash or a power cut between the mount and the end of the copying still leaves the rest beneath. If it comes before the node has seen the mount, nothing reports that.
A new process could look beneath with `open_tree`, but that needs `CAP_SYS_ADMIN`, which the service lacks. A privileged step before the service starts could do it. Neither was tried.

**Tests.** `TestANodeThatIsStoppedJustAfterAMountBringsItsCopiesAlong` and `TestTheNextProcessKnowsWhichCopiesWereNotRescued`. `TestANodeThatIsKilledJustAfterAMountFindsItsCopies` is marked.

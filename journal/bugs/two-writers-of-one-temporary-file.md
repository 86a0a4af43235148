# Two writers shared `memory.json.tmp`

**How it showed.** In a simulated term on real nodes, 37 whose disks had hung failed to rename that file, which was gone. Found by an independent test of a term's load.

**Cause.** A save that was given up went on, and the next began beside it as soon as no single operation was overdue. The takedowns of the public site, the format file and the run's anchor were written in the same way.

**Fix.** `Watchdog.Save` runs the saves of one file in turn, and the latest of those that wait stands for all.

**Cost.** None.

**Test.** `TestASaveThatIsWalkedAwayFromIsNeitherJoinedNorOvertakenByTheNext` in `internal/disk/vfs`.

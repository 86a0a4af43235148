# What lies beneath a late mount outlives takedowns and unfollows (open)

**How it showed.** In an independent test of late mounts, a blob that was taken down stayed on the system disk, though it was never served. An unfollowed course came back at the next late mount.

**Cause.** [Nothing is deleted beneath a mount](a-late-mount-deleted-the-store.md), and `pinned.Carry` cannot tell a set that it has carried before from a new one.

**A fix** could mark carried sets, but must keep a course that is followed anew beneath. No later process can reach the files. None was tried.

**Tests.** `TestATakedownReachesBeneathALateMount` and `TestASetThatWasAbandonedIsNotCarriedAgain`, marked.

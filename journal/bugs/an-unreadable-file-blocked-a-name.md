# One unreadable file blocked a course's name for good

**How it showed.** Found by a review of the code. A file in `editions/` that could not be read made that course, `course list` and every announcement fail, until somebody deleted it.
That directory was also written by its path, so it could end up on another disk than the rest of the data folder.

**Cause.** Every failed read was fatal, and the package had a writer of its own.

**Fix.** The files go through the node's own `vfs.FS`. An unreadable one blocks its name only while the name's quorum is out of reach, since the node could then go back on what it has served. A quorum's answer replaces it.

**Cost.** None known.

**Test.** `TestAnUnreadableMemoryBlocksANameOnlyWhileItIsInDoubt` in `internal/course/names`.

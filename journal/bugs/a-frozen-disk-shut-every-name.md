# A frozen disk shut every name

**How it showed.** A disk stopped taking writes without failing them, and one course was opened for the first time. From then on every name got 503 after 9.5 s. `GET /v1/courses` on a hung disk got no answer at all. Found by an independent test of the limits.

**Cause.** The memory of served editions wrote past the watchdog, under a lock that every reader needed.

**Fix.** `vfs.SmallFiles` gives up on a disk that hangs. The memory then holds the record until the disk takes it, as it did for a read-only one, and readers no longer wait for a writer.
A file whose read hangs may have a newer edition than any in reach, so only a confirmed answer is served in its place, and that is joined with the file before it is written.

**Cost.** The first new name on a frozen disk waits 3 s.

**Tests.** `memory_test.go` in `internal/course/names`.

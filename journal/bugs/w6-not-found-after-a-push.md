# W6: an acknowledged Git LFS object got 404

**How it showed.** A node was busy with a false hint for an object that did not exist yet. The object was pushed. A call that came after that got 404.
Found by an independent review of 7103b56.

**Cause.** All calls for one sum shared one search, and so a listing that could be older than they were.

**Fix.** Each call lists the hints itself. Only the hashing of one file is shared, and its result does not depend on the time, with one exception:
a part that was not found. A call that shared such a result asks again.

**Cost.** One listing for each call, until the file is proved. No format or protocol changes.

**Tests.** `TestACallAfterAPushDoesNotShareAnEarlierNotFound` and `TestACallAfterAPushDoesNotShareAnEarlierMissingPart` in `internal/course`.

# `check` passed a course whose record was lost

**Who found it.** An independent test of the operator's tools, on real processes of ff820281.

**How it showed.** The newest record had no copy left, so students got the edition before. `check` said that the course was sound.

**Cause.** It checked only the tree, whose key the node took from its memory.

**Fix.** By name it also asks after the copies of the edition's record, of any newer one that is listed, and of the owner's last.

**Cost.** One or two listings, and a `where` for each record.

**Test.** `TestCheckFindsThatACoursesRecordHasNoCopies`.

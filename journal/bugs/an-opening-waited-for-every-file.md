# An opening waited for every file of the exam

**Who found it.** An independent test of who may read what, as a lead.

**How it showed.** By reading: `course open` tagged every blob of the tree, so its time grew with the course, and it waited for any blob out of reach.

**Cause.** The new envelope has a new key, so it passed for new files.

**Fix.** A record that keeps the newest record's files needs no tags for them, as a change of title does not: a retirement tags all that stays before it releases anything. Only the envelope is tagged. In a gap, or after the operator's retirement, the whole tree still is.

**Cost.** None.

**Test.** `TestAnOpeningWaitsForNoneOfTheFiles`.

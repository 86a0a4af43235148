# `dev --dir` killed two machines before its network had recovered

**How it showed.** `dev --dir --nodes 5` was stopped at its prompt and started again, several times. Absent keys then got 503 for good, and up to 1,773 of the user's blobs fell to one copy. Found by an independent check of the operator's tools.

**Cause.** Each start's tour destroys two disks, and waited only for the ring. And a newcomer's campus went by its number, which starts afresh with each run. In the run that was traced, the three survivors
of five were all on one campus, and so no quorum.

**Fix.** A newcomer goes to the emptiest campus. The tour waits until every node has its votes, and none reports a doubt or a blob at risk. If that does not come, it kills nobody.
The wait alone did not end the 503s (two runs of two), nor did killing only newcomers (two of three), which was undone.

**Cost.** A few seconds more before the tour's crash.

**Tests.** `TestNewcomersGoToTheEmptiestCampus` and `TestTheTourWaitsForVotesAndCopies` in `internal/dev`. The symptom showed only on some runs of real processes.

**Later, that wait grew to 46 s,** with nothing printed, in the README's first command (measured, 32 nodes). Lists had begun to take in their last newcomers only once they are still, so six nodes had no votes for a minute, though no list needed them.
A node on its first start is no longer waited for once half of all, and sixteen at least, have their votes. We first went by `margin` in its status, but that describes its view and not the lists in force.

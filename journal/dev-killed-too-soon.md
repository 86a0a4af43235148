# `dev --dir` killed two machines before its network had recovered

**How it showed.** `dev --dir --nodes 5` was stopped at its prompt and started again, several times. Absent keys then got 503 for good, and up to 1,773 of the user's blobs fell to one copy. Found by an independent check of the operator's tools.

**Cause,** by reading. Each start's tour destroys two disks, and waited only for the ring.

**Fix.** It first waits until every node has its votes, and none reports a doubt or a blob at risk. If that does not come, it kills nobody.

**Cost.** A few seconds more before the tour's crash.

**Test.** `TestTheTourWaitsForVotesAndCopies` in `internal/dev` covers the wait alone. The symptom showed only on some runs of real processes.

# A Git LFS object that took over six minutes to arrive could not be pulled

**How it showed.** 420 MB at 1 MB/s. git-lfs hung up after 30 s of silence, nine times, and failed. Found by an independent check of the clients.

**Cause.** No byte is sent before the whole object has been checked against its sum. The fix for S4 also ended a proof a minute after its last caller, so a second pull could start from nothing.

**Fix.** After 25 s git-lfs gets 429, and so does its next batch, with the time that the proof should still take as `Retry-After`.
A first try put that header on the download, where git-lfs 3.3 ignores it. A proof that makes headway goes on without a caller.

**Cost.** git-lfs may wait longer than it need, but never over three times as long as the proof has run. A large lie is read to its end, as far as its parts differ. No format or protocol changes.

**Test.** `TestGitLFSGetsAnObjectWhoseProofTakesTwentyMinutes` in `internal/gateway/lfs`.

**Replaced.** The batch now waits for its proofs, and breaks its silence meanwhile ([why](lfs-offers-what-it-lacks.md)). The test counts the silence between flushes, where it counted that of the whole call, and also demands the offer.

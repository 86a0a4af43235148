# A blob whose holders were written off was only "out of reach"

**How it showed.** Found by reading, once publishers had stopped [signing over an unread record](a-new-laptop-undid-a-withdrawal.md). If that record's holders had died, a lecturer with a new laptop would have got 503 for ever.

**Cause.** A get called a blob lost only if every recorded holder answered without it.

**Fix.** A keeper that names a holder also says whether it was written off, and has not been seen since. A get does not wait for a holder of which all say so. Older nodes never say so, and ignore the flag.
The order alone would not do: machines that were restored are written off and go on running, and a later pause of theirs is no loss.

**Cost.** None on the wire. Keepers forgot whom they had seen when they restarted, which was [a bug](an-old-write-off-undid-a-withdrawal.md).

**Test.** `TestABlobIsLostOnceItsSilentHoldersAreWrittenOff` in `internal/storage`.

**A bug in the fix.** It first asked `Wall` for a moment in the past. The bench's clock allows that, but a real node's always gives the present, so only a run on real processes showed that the lecturer was still locked out.

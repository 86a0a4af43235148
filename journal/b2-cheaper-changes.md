# B2, in part: what a change of keepers costs

**How it showed.** Upkeep passed 5,000 B/s after a boot, a power cut, a mass failure, a split or a heal, in every trial and in over half of the scenarios on real processes. Found by an independent review of 7103b56.
**The limit is still not kept.** This is the third attempt, after [blocks](blocks.md) and [waiting](reports.md). It makes nothing wait that a put or a copy needs.

**Cause.** Reports were 50 to 80% of the busiest node's bytes. We counted them by why they were sent. A change took five rounds with each of 23 followers, and every keeper follows 23 leaders.
An exchange costs 240 bytes before it says anything, so their number matters most. The keeper with the lowest id leads two ranges, and was nearly always the busiest.

**Fix.**

| Change | Why it is safe |
|---|---|
| A proposal goes first to a quorum of the old list, its *backers*, and to new members. | That is all that opening takes. If it does not open, everybody is asked. |
| A retirement goes to the backers and to heirs. The rest hear within a minute. | No read is covered without a backer. |
| Before a proposal only those are asked afresh who have not just reported, or called as leaders. | It guards only against a needless doubt. |
| A reply leaves out what equals the request. | The caller fills it in from its own. |
| Members go as fingerprints of 3 bytes, in place of 18. | A checksum proves the list. A reader that misses one is sent them in full: one call in fifty, in a boot. |
| The two reports of the lowest keeper share a call. | |
| A list of six or more that only grows, and gains no margin, waits up to 6 s for the view to be still. | |
| An heir is asked for its hand-off every 2 s, since it waits 6 s for its witnesses. A lab that has left the view is searched for after 40 s, and not after 10. | It reports by itself, or comes back into view. |

**Tests.** The bounds in `internal/sim/trial/shortfalls_test.go`, which the old code passes. `TestFingerprintsGiveTheRightMembersOrNone` and `TestNoReadIsCoveredWithoutABacker` guard the two new rules.

**Cost.** Reports have new flags and a new kind of call, under the link's version 6. No file has changed. Most members keep a retired list for up to a minute, which makes their ballots longer.
A proposal whose backer has just died opens about a second later. A member that has resigned behind a cut, and never heard that it is a member, may be found 30 s later.

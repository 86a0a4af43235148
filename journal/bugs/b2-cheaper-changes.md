# B2, in part: what a change of keepers costs

**How it showed.** Upkeep passed 5,000 B/s after a boot, a power cut, a mass failure, a split or a heal, in every trial and in over half of the scenarios on real processes. Found by an independent review of 7103b56.
**The limit is still not kept.** This is the third attempt, after [blocks](../decisions/blocks.md) and [waiting](../decisions/reports.md). It makes nothing wait that a put or a copy needs.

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

The busiest node's worst minute in B/s, simulated, with 70 nodes of which half are labs. Each cell is the range of three seeds or more. "After" also has the same day's changes to gaps, repair and the link.

| | Cold start | Fast start (`rush`) | Laptops only | Restart just after the start | A fifth lost | It returns | Split | Heal | Every lab restarts |
|---|---|---|---|---|---|---|---|---|---|
| Before | 5,675 to 7,260 | 9,096 to 11,158 | 9,919 to 12,548 | 10,539 to 12,714 | 5,283 to 6,189 | 4,496 to 6,515 | 5,375 to 5,913 | 8,112 to 8,813 | 5,650 to 6,924 |
| After | 4,976 to 5,483 | 6,853 to 7,910 | 7,713 to 8,672 | 8,674 to 9,263 | 3,770 to 4,579 | 3,980 to 4,417 | 5,284 to 6,224 | 7,190 to 9,226 | 5,016 to 5,335 |

| `busy-hosts`: gets in reach, in time | A fifth lost | It returns | Split | Heal |
|---|---|---|---|---|
| Before (eight seeds) | 79 to 90% | 65 to 94% | 59 to 83% | 52 to 75% |
| After (four) | 83 to 90% | 77 to 88% | 74 to 81% | 68 to 81% |

A later run, with the day's changes to repair and witnesses, had only 61% in time as the fifth returned. That is not traced. The bounds on gets and on work were lowered for a moment, and are as they first were.

**So a split and its heal have gained nothing at this size,** though among 40 labs their mean fell by a sixth and a quarter. Their busiest node is often not the lowest keeper.

**What failed,** each on one to four seeds of `busy-uplinks`, where a node takes 14,000 to 24,000 B/s. None was kept.

| Attempt | Outcome |
|---|---|
| Under lag, let reports count as fresh for longer. A lagging leader now asks afresh again and again. | Those calls fell from 68 to 16 for each node, but proposals rose from 1.5 to 3.6. The peak rose from 15,750 to 19,407. |
| And leave 30 s between changes while congested. | Proposals were 1.5 again, and the peak 19,931. |
| Ration calls to silent followers, at 500 B/s. | 21,500 to 23,900, against 18,500 to 23,300. |

**Next steps,** by what was counted. [A later attempt](b2-work-that-can-wait.md) took most of the first four.

- After a heal each node asks some 17 witnesses about lists that it cannot judge, and retires the lists of both sides.
- In a split each leader looks up every silent member. In a small ring those lookups meet at one node, with up to 4,400 B/s. A ring that is wholly in view could answer them itself.
- A keeper that takes over a neighbour's range asks all its followers afresh, even for a campus that is back in ten seconds.
- Under puts, a search for records wastes some 400 bytes on each call. In `busy-split` that is most of the 13,000 to 20,600 B/s.
- Under power cuts the gossip and the greetings alone take 3,000 to 3,700 B/s, so cheaper reports cannot be enough there.
- Behind full uplinks, count heavy loss as congestion, and trace the one node that takes three times the mean.

**Tests.** The bounds in `internal/sim/trial/shortfalls_test.go`, several of which the old code exceeds. `TestFingerprintsGiveTheRightMembersOrNone` and `TestNoReadIsCoveredWithoutABacker` guard the two new rules.

**Cost.** Reports have new flags and a new kind of call, under the link's version 6. No file has changed. Most members keep a retired list for up to a minute, which makes their ballots longer.
A proposal whose backer has just died opens about a second later. A member that has resigned behind a cut, and never heard that it is a member, may be found 30 s later.

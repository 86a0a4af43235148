# W13: a title was claimed again behind a cut, and a fast clock misordered editions

**How it showed.** Both were written down in `docs/courses.md`, and not mended. An independent review of 7103b56 listed them. The tests below are their reproductions.

**Cause.** A publisher took a title for free if its listing showed no claim, complete or not. And a number jumped to the publisher's own clock, unless other members had called lately.

**Fix.** A new claim needs a quorum's word that the title is free, and is otherwise refused with 503. Keepers' ballots carry their clocks, and a number jumps to the median of three or more. With fewer it is refused, as its put would be.

**What is left.** In a gap no listing is ever complete, and the contract has publishing go on there. A claim that lies in the gap cannot be told from none, so the title can be claimed again. Answers there are unconfirmed.
It is among the known issues, with `TestATitleWhoseClaimLiesInAGapIsNotTakenByAnother`. If most of a title's keepers have clocks far ahead, a jump goes by those.

**Cost.** No new title while its keepers are in doubt. A machine that has never served its own course must then use the full name.

**Tests.** `TestNoTitleIsClaimedBehindACut` and `TestAClockFarAheadMisordersNoEditions`. Two older tests claimed a title behind a cut. One now does so after a write-off, and the other uses the full name.

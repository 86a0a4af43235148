# A gap that was vouched for came back

Found by an independent check of the gaps.

**How it showed.** One of twelve labs was off through three power cuts and the vouch. When it returned, absent keys got 503 again, until a second vouch.

**Cause.** A history keeps the latest 32 marks, and a vouch names those that the roll call finds. The returning disk had older ones.

**Fix.** Each keeper remembers, in its own journal, the runs whose marks were crowded out, and gives them at the roll call. They travel in no report.
A vouch could not cover all marks below an epoch, and nor could a history ignore them: a restored image makes new ones at old epochs, and that would be a false 404.

**Cost.** A new kind of record in the journal, of five bytes. A keeper remembers 4,096, which is over 80 nightly power cuts with no vouch (reckoned). Beyond that it takes a second vouch.

**Test.** `TestAVouchCoversTheMarksOfAMachineThatWasAway` has moved to `internal/sim/storm`, where whole nodes play it. It fails without the fix.

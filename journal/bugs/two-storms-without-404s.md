# Two storms ended without their 404s

**How it showed.** In a sweep of fresh storms at 7398cb9, from seed 19,000,001, two of 1,600 broke "puts and 404s work again" (simulated).
In 19000750 some absent keys still got 503 for a restart's gap. In 19001285 a leader still counted 11,042 partitions in doubt. Puts were taken in both, and no answer was wrong.

**Causes,** traced at cf50dd8. In 19000750 a restored keeper handed off as an heir, which left a gap in the name of its run. Only later did a witness prove its disk old, and it was written off.
The write-off did not touch the gap of a retired list, and every vouch left out the runs that were known to be restored. So the 503 asked for a vouch for ever.
19001285 was [the judge's fault](the-last-vouch-demands-too-much.md): the list needed a write-off.

**Fix.** A list that needed heirs now stays in the history until it is vouched for, so a later write-off applies to it. If it names a quorum the gap becomes a write-off's, and if not the next vouch ends it.

**Test.** `TestAWriteOffOfRestoredKeepersLeavesNoGapThatAsksInVainForAVouch`.

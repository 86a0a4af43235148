# Lost notes stayed lost when their course was published again

**Who found it.** An independent test of the operator's tools, on real processes of ff820281.

**How it showed.** All that an edition had stored lost its copies. The same folder was published again, and the course opened. Three notes stayed lost, so `health` said FAILING for good.

**Cause.** A repeated publication skipped the edition's reservation. The other two notes are the catalogue's, which a later version has superseded.

**Fix.** A repeat posts the reservation too.

**Still open.** Nobody has the text of a superseded note, be it the catalogue's or an earlier edition's. To post an unchanged entry under its old number would mend only the last one. The mend is for `health` not to count a note that a later one has superseded, and keepers cannot tell that today.

**Cost.** One more note is put by a repeat.

**Test.** `TestPublishingAgainMendsAnEditionsReservation`. Marked as open: `TestPublishingAgainLeavesNoNoteOfTheCatalogueLost`.

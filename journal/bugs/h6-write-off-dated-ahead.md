# H6: one write-off that was dated ahead disabled all later ones

Found by an independent review of 7103b56.

**How it showed.** After an order from a clock that was a year ahead, later write-offs were taken and did nothing. Puts never came back.

**Cause.** A write-off applies only to lists that were made before any order of its date or later was known.

**Fix.** The command dates an order after the latest write-off that the node or the authority's folder has, so the date is a counter that follows the clock when it can.
That also mends a clock that is behind. The epoch at which a history starts afresh is capped, or a date decades ahead would give one that nobody believes.

**Cost.** After a wrong date, later write-offs show dates that are just as wrong. The status gains `last_write_off`.

**Tests.** `TestAWriteOffWorksAfterOneThatWasDatedAhead` and `TestTheManualsWriteOffWorksAfterEveryDiskWasEmptied` in `cmd/driftwood`.

# One get in seven was late behind uplinks that were 60% full

**How it showed.** In an hour at the peak, with no fault, homes' windows fell to 12 Mbit/s of 80. In a split a lab took its own gigabit for 53 Mbit/s, and its own students waited.

**The cause.** Readers gave way to every queue: a source's uplink, the one that their pulls met, and their own. A source had one pace for its campus and for others. Readers then raced their home, so blobs crossed twice.

**The fix.** [One window that heeds only the queue that all its paths meet](../decisions/shared-uplinks.md).

**The tests.** `TestGetsAreInTimeWithUplinksSixtyPercentFull`, `TestQueuesOnOtherCampusesDoNotSlowALabForItsOwn`, `TestAHomeWhoseGetsFlowLetsNoReaderCrossBesideIt`.

# A write-off of a running machine undid its vouch

Found by a sweep of fresh seeds: storm 3000950 at a62d44f (simulated).

**How it showed.** After a power cut, a vouch and then a write-off, absent keys still got the 503 of a restart's gap.

**Cause.** The order named a machine that was running. That one drew a new incarnation, as it must, and then handed off for its former run under a number that the vouch had not named.

**Fix.** A run hands off as an heir under the number that it started with. It is the same restart. There is no cost.

**Test.** `TestAVouchCoversARunThatIsThenWrittenOff` in `internal/sim/storm` fails without the fix.

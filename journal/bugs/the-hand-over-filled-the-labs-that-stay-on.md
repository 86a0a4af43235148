# The hand-over filled the labs that stay on, and stopped puts for the night

**Found by** an independent test of the core, on real processes.

**How it showed.** Three labs that stay on were 91% full by day, and 100% full 25 s after six others had handed over. No put was taken until morning (measured).

**Cause.** The last hundredth of a store is closed to copies for the night. But a blob with two sleeping copies on one campus is urgent, and urgent copies may take it. On three campuses, many blobs are like that.

**Fix.** Such a blob keeps its place in line, but a store that is nearly full is asked for it as a copy for the night. That was not enough alone: the store also had to count the copies that were still arriving.

**Cost.** If a campus that seems asleep has really been lost, nearly full stores fetch those copies in the background, and none beyond 99%. Not measured.
Blobs for which the labs that stay on have no room are still out of reach at night.

**Test.** `TestAHandOverLeavesRoomForTheNightsPuts`.

# Orders never crossed a slow link

**Found by** an independent test on real processes.

**How it showed.** At round trips of 2.4 s a lab still served a blob 90 s after its takedown, while it read new blobs from the same peers. No other kind of order came either.

**Cause.** An ask was forgotten after two seconds, or when sixteen newer ones had gone, and its answer was thrown away.

**Fix.** An answer is taken for 30 s. The layer's waits stretch with the longest recent round trip, which counts as six seconds at most. No message changes.

**Cost.** Up to 128 remembered asks. A member that answers late on purpose can stretch a node's waits (not measured).

**Test.** `TestEveryKindOfOrderCrossesASlowLinkBothWays`. On real processes the takedown came after 4 s at round trips of 2.4 s, and after 8 s at 5.6 s, where most gets fail.

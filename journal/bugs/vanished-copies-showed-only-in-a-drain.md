# `status` showed vanished copies only in a drain

**Found** by a review of the operator's tools. A node whose files had gone reported nothing until it was drained.

**Cause.** Only a drain looked for those blobs elsewhere, so nothing else would have ended the report.

**Fix.** `status` always reports `vanished`. Outside a drain the node looks for one such blob every 30 seconds, and repair brings most back sooner. `health` does not repeat the report, since it counts the blobs itself.

**Cost.** That one search, not measured. The report can outlast the danger by hours where many copies went to other machines.

**Test.** `TestVanishedCopiesShowWithoutADrainUntilTheyAreAccountedFor`.

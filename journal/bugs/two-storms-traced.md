# Two storms that failed with no wrong answer

Both come from a sweep of fresh seeds, and replay at eae2c03a. All is simulated.

## 62000161: a proposal waited for emptied disks

**How it showed.** 1,005 partitions stayed in doubt after a write-off. We had blamed the copies of the founder in that storm, which was wrong.

**Cause.** An old proposal that never opened was still active. Most of its members were written off, but three had been emptied, and the order did not name them.
A write-off waits for every other member, who may know of a successor. But the partition had a permanent gap already, so no answer rested on that.

**Fix.** In such a gap, the leader does not wait for the former disk of a machine that has answered with another. With that change alone the storm passes at eae2c03a. It has no known cost.

**Test.** `TestAHistoryInAPermanentGapWaitsForNoEmptiedDisk`.

## 62000425: a lab was destroyed as it closed

**How it shows.** A blob has three live copies, and no fourth, four minutes after its fourth holder was destroyed.

**Cause.** That holder had told its partners that it would close 14 minutes later. So its silence passes for its night, and it is waited for until it is due back (`placement.StateOfSilent`).
That is what the nodes should do. The storms' `checkCopies` knew nothing of told hours, and demanded the fourth copy.

**Fix.** The judge waits for the fourth copy of just those blobs that such a lab held, until the lab is due back or written off. It demands three copies and three campuses as before. The seed no longer deals that storm.

**Test.** `TestTheJudgeWantsNoFourthCopyWhileALabThatDiedAsItClosedIsExpectedBack`.

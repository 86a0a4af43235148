# A list shrank to four behind a cut, and two crashes then ended every 404

**Found by** an independent check of a record of requests, on real processes of ff820281. v0.3.1 has it too.

**How it showed.** Four of twelve labs were cut off for 12 seconds, and two of them died. After the cut every absent key got 503, and no course could be changed. The write-off left a permanent gap.
So did six labs of which two were stopped for 25 seconds while two others lost their disks. That is probably the untraced "every absent key gets 503, though all machines run", but the records of those runs are gone.

**Cause.** Whoever is a quorum opens a list of those who answer. Any two of a list of three or four are a quorum, so it cannot be retired without them.
The guard against lists under five counted only keepers in the view, and a cut takes them out of it.

**Fix.** Silent lab machines keep their seats, up to five (`reconfig/seats.go`). The quorum rule is untouched. [The decision](../decisions/five-seats.md) has the options and the cost.

**Tests** (simulated). `TestTwoLossesBehindACutLeaveNoGap` and `TestTwoDisksLostWhileTwoLabsAreStoppedLeaveNoDoubt` fail without it. `TestPutsGoOnAmongFewBehindACut` and `TestThoseWhoOutliveOtherLabsRebootUnaided` bound its cost.

## Still open

- **Three of five,** who can retire their list, go on as three. They see what they would if the other two had died. If any one of them may then reboot unaided, the other two are a quorum, and their loss is a gap.
  One of the two must be given up, and one reboot is far likelier than two lost disks. `TestThreeOfFiveLoseTwoBehindACut` is marked.
- **Four** that can retire their list drop the silent fifth after ten minutes, for the same reason. Laptops keep no seat.
- **A side on two campuses** opens a list that is not spread, so the loss of one of those during the cut leaves a gap. `TestACampusThatWasCutOffWithTwoOtherLabsIsLost` is marked, and the decision has an attempt.

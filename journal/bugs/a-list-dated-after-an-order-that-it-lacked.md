# A list was dated after an order that its leader lacked

**How it showed.** Storm 266 at cc757d87 broke "no needless operator": after every machine had rebooted and was vouched for, 419 partitions stayed in doubt.

**Cause.** The operator had given a write-off on each side of a cut. At the heal a leader that had only the later one proposed a list, which took that order's date.
A moment afterwards eight of its members got the earlier order, which named them, and drew new disks. An order does not apply to a list of a later date, so nothing marked the change as urgent, and it waited for room in the upkeep.
Nine seconds later all rebooted. The eight had no heirs, and were a quorum.

**Fix.** A list with a member that has drawn a new disk is replaced with the priority of puts, as it already was where the order applies. In that storm it takes three seconds.

**It came back** in storm 52201442, at a7b19046. The leader knew of the new disks 8 s before the reboot. It waited 4.5 s for its list to be still, and then 2 s for room.
Such a list is now pressed like one with rebooted members: it waits for neither, from the moment the leader has the order.
To make the earlier order apply would close the window, but a list has one date for all its members, and an earlier date would write off their new disks too.

**What is left.** A reboot of all within the second or two that a change takes still leaves a doubt, which takes another write-off. No answer is wrong.

**Tests.** `TestKeepersThatHaveGivenUpTheirHeirsAreListedAnewThoughThereIsNoRoom`, and `…BeforeTheListIsStill`.

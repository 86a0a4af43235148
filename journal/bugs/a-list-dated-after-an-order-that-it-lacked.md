# A list was dated after an order that its leader lacked

**How it showed.** Storm 266 at cc757d87 broke "no needless operator": after every machine had rebooted and was vouched for, 419 partitions stayed in doubt.

**Cause.** The operator had given a write-off on each side of a cut. At the heal a leader that had only the later one proposed a list, which took that order's date.
A moment afterwards eight of its members got the earlier order, which named them, and drew new disks. An order does not apply to a list of a later date, so nothing marked the change as urgent, and it waited for room in the upkeep.
Nine seconds later all rebooted. The eight had no heirs, and were a quorum.

**Fix.** A list with a member that has drawn a new disk is replaced with the priority of puts, as it already was where the order applies. In that storm it takes three seconds.

**What is left.** A reboot of all within those seconds still leaves a doubt, which takes another write-off. No answer is wrong.

**Test.** `TestKeepersThatHaveGivenUpTheirHeirsAreListedAnewThoughThereIsNoRoom`.

# A cut passed for a restart, and was asked about twice

**Who found it.** An independent check of the promises: flapping cuts among 27 real processes took 9 to 15 KB/s of upkeep. We then booked every byte by its kind.

**Holders' checks** took up to 4,000 B/s of the worst minute (measured). A partner that fell silent with news pending [counted as restarted](l8-copies-counted-on-hearsay.md), and so was compared in full, with no wait for room.
Each request to copy then passed that doubt on, so that one put in flight at a cut infected every holder.

The doubt is now kept for each blob. News for a silent partner waits, and is checked when it is back. A check goes at once only if this node has lost its copy, or the blob has under three copies that are in no doubt.
The same rule holds after a true restart. Requests to copy no longer name runs, though they keep the field for older programs.

**Gossip** took up to 2,800 B/s (simulated). Among lab machines the ring's view and the keepers' have the same members, and each asked every silent one eight times, and sent its own notices.
A view now counts the other's request as its own try, and a notice goes once. A node that is short of room sends five of the eight, but to its two nearest.

**The order of work.** Changes of configuration took the room in an event's first seconds, and gossip came after them whatever the room. They now leave what gossip would take in 45 s at its recent rate.
A full node also never told its peers to keep urgent changes away, since it waited for a floor to run out on which they never drew.

**What failed.** To keep gossip's rate for every second to come, from all priorities, starved the fingers of a fleet that had just started: on 24 seeds of 24 some node took 90 members for about 43.

**Cost.** After a cut, surplus copies are found later, and a fourth copy that a rollback has destroyed is replaced only once there is room. Changes of configuration have up to 55 KB less room while gossip is busy.

**Tests.** `TestChecksAfterTwoCutsWaitForRoom` (2,500 to 3,700 B/s without the fix, and under 1,000 with it), the three in `tman/thrift_test.go`, `TestConfigurationsLeaveRoomForGossipInTrouble` and `TestAFullNodeKeepsEvenUrgentChangesAway`.

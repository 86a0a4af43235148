# Holes in a new view were taken for deaths

**How it showed.** `TestLabsThatRestartOneAfterAnotherReplaceNoCopies` failed on one seed in ten, and on its own seed once [another change](b2-work-that-can-wait.md) had dealt those anew.
After a restart of every lab, up to 35 of 2,000 blobs got a copy that they did not need. Found by that test.

**Cause.** A node whose ceiling is spent fills its view at the calm pace, and cannot call its partners either. Ten seconds after its start it took those that its view still lacked for dead.

**Fix.** In its first 30 s, while its view has grown within the last six and the ceiling has no room, a silent partner that is not in view is no reason for a copy.
A view that has stopped growing is believed at once, since [a longer wait once lost blobs](../decisions/amplifiers.md#repair) where machines keep restarting.

**Test.** `TestLabsThatStartWithNoRoomForGossipReplaceNoCopies`.

**Cost.** In that state the repair of a true death begins up to 20 s later.

**What is left.** The first test still fails on 1 seed of 48 (simulated; `-shift 38`), with 31 needless copies. One node holds 28 of those blobs. The copies were made 20 to 24 s after the reboot,
and at 32 s that node's view still lacked 27 live keepers. So it is probably the same cause, in a view that paused for six seconds as it grew.

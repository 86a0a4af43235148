# A put waited for the dead twice

**Found by** storm 5014, among a hundred fresh ones after [the new rule for witnesses](../decisions/enough-witnesses.md), which caused it (simulated).

**How it showed.** A put at a lab that had just started beside one live member was refused after over ten seconds.

**Cause.** A client's patience is stretched while the node only awaits silent members, so that a get is served and not refused. That stretched the 200 ms of a put to six seconds, before its own search began.

**Fix.** A put waits its 200 ms and no longer. It is now answered after 6.2 s, where it took 10.8.

**Cost.** None.

**Test.** `TestAPutAtALabThatAwaitsTheDeadIsAnsweredInTime` in `internal/sim/storm`.

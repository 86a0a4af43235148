# A write-off waited for ever for a machine with no say

**Found by** storm 1000000099 at ff820281, once [a late storm had to recover](a-late-storm-was-not-judged-further.md). It had passed as late. All is simulated.

**How it showed.** Absent keys of 268 partitions got 503 for good. All five members of an old list had lost their disks, ran again, and had been written off. Repeating the write-off for 20 minutes changed nothing.

**Cause.** A leader applies a write-off only while none of its followers is catching up, since such a one may yet hand off. It also follows the machines of old lists. One of those five lay far from the present list, and did not accept the leader as one who has a say there. So it answered every report with "catching up". With a new disk it had nothing to hand off.

**Fix.** The leader waits only for followers that are on its list, or are an awaited member or its heir. It costs nothing. Whether a list may be given up is decided as before.

**Not mended.** An awaited member that never believes its leader would hold up a write-off in the same way. No storm has shown that.

**Test.** `TestAWriteOffWaitsOnlyForThoseWhoMayYetHaveASay`. With the fix laid over ff820281 that storm passes. No story sets it up.

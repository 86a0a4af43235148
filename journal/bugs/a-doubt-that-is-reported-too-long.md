# A leader reports a doubt that has ended

**How it shows.** Storm 12003136, in a sweep of fresh seeds at 9c462fe. 75 s after the cuts had healed and the ring was whole, a leader still reported 1,792 partitions in doubt. It stopped 0.3 s later.
A replay asked for ten absent keys of those very partitions every five seconds of that time, and every answer was 404.

**Cause.** A leader counts its doubts only when it reviews its lists. One that is close to the limit on upkeep puts that off (`pacer.putsOff`): for 30 s while an old list is not retired, and for a minute if none is left.
This one waited 30 s, and held the round that retired the old list. That made the longer wait apply before it had counted again. `driftwood_partitions_in_doubt` shows the old count meanwhile, and the judge reads the same figure.
So does the node's warning that advises a write-off, if some machine is missing as well.

**What was tried.** A leader that had put its review off counted again for the status alone, from the reports that it had. That mended three seeds of four of the test. In the fourth the leader had been on the far side of the cut,
had learnt of the new list from others, and had asked none of its members. To count by the history alone could hide a true doubt, and to review sooner costs upkeep and changes the protocol. The attempt was left out.

**Fix.** Reviews are [no longer put off](../decisions/when-lists-change.md), only calls. While those wait, a leader stops counting a doubt if the members in its view would cover a read.

**Test.** `TestALeaderThatSavesUpkeepReportsNoDoubtThatHasEnded`.

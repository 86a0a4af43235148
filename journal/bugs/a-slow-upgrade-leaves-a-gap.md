# An upgrade of one machine after another leaves a gap

**How it shows.** Three campuses of four labs were upgraded from 7103b56, one machine every 3 to 9 seconds. Absent keys then got 503 until a vouch, in four runs of four. With all restarted within a second there was no gap (one run).
The manual said that only one or two campuses need a vouch. Found by an independent check of the core.

**Cause,** by reading. Old and new nodes do not hear each other, so the old program shrinks its lists to the machines that are left, and its last campus is a quorum alone. That campus may have taken puts, and has since restarted. So the gap is a true one.

**Why it stays.** It is the old program that makes those lists. The manual now says to restart all at once, or to vouch.

**Test.** There is none, since it needs the old program to run.

**Since then.** Every upgrade from those formats now ends with a vouch, as [the manual](../../docs/guide/operators.md#upgrade) says.

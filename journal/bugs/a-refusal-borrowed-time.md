# A put that waited for a quorum borrowed other puts' time

**How it showed** (simulated). In storm 51001513 at a8926124, a put of 600 KiB had no answer after 11.2 s.

**Cause.** A put that has not begun to store is taken to be in line for the uplink, and its deadline moves with the bytes of those ahead.
Since refusals became cheap, it may instead be asking its leaders. While they said that the obstacle might pass, every other put's progress kept it alive.
The first guess was the known fault of long lines, but this put had never joined one.

**Fix.** A put whose leaders see an obstacle gets nobody else's time. This is the second patch to that deadline for the same feature, so the next step is one line with one deadline.

**Test.** `TestOnlyAPutInLineGetsTheTimeOfOtherPuts`, and that storm passes.

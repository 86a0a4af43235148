# `fetch` of many small files never ended on a slow link

**How it showed.** At 1 Mbit/s, a fetch of 70 files of 250 KB had one of them after 400 s and 47 MB. Found by an independent check of the clients, on real processes.

**Cause.** It keeps 64 gets under way. Each had 2 KB/s, so the node gave up on them all, and the command began them all again.

**Fix.** A command repeats the gets that have failed four at a time. The same fetch then took 165 s, of which the bytes need 140 (measured once).

**Cost.** After an outage, up to 64 gets are repeated four at a time, and not all at once. On a slow link the first try of each is still wasted. No format or protocol changes.

**Tests.** `TestManySmallFilesArriveAtOneMegabit`.

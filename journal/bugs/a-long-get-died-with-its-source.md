# A long get died with its source

**Found by** a case with a student on a 4 Mbit/s link, in two runs of four.

**How it showed.** A get of 32 MiB was refused a second after one holder died, with "no source is sending the body". Three holders were alive.

**Cause.** A get may search for seven seconds, and after that the transfer under way was its last. That was harmless while a slow transfer drew on every holder. Since a body that fills the reader's link comes from one source, that source's death ended the get.

**Fix.** Time in which bytes came does not count against the search (`deadline.flowed`). It is credited at no less than the slowest rate that a transfer is allowed, so the longest wait is as before. The reader's own limit goes by the same figure between two transfers.

**Measured** on real processes, with three of four holders killed at 15, 22 and 29 s into a get of 16 MiB: 6 of 8 runs were refused before, and none of 8 after. Those took 36 to 39 s, where the wire needs 34.

**A wrong guess.** A story in the simulator passed without the fix, probably because its transfers turn to other sources before they stall. It was dropped.

The first form credited that time even with nobody left to turn to, and `TestAGetEndsWhenItsLastTransferFails` rightly failed. Time is now kept only while there is an unused offer, or a holder that was not asked.

**Cost.** If all holders die late in a long get, the 503 can come up to seven seconds later than it did.

**Test.** `TestALongGetWhoseSourceDiesTurnsToAnotherHolder`.

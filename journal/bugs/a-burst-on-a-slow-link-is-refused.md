# Some gets of a burst on a slow link were refused

**How it showed.** Of 40 gets of 64 KiB at once at 1 Mbit/s, up to 30 were refused, the most with a buffer of 50 ms. Four at a time, none was. Found by an independent test on real processes.

**Causes.** The simulator of whole nodes has no queue that drops, but the transport's own showed all three.

| Cause | Fix |
|---|---|
| Each fetch probed for its lost asks eight times a second, whatever the link carried. Forty kept the buffer overflowing, and took their live source for silent. | In a burst, on a full link, probes together take half of what it carries, and patience runs out as much more slowly. |
| A home had 200 ms to answer, though the reader's own queue was longer. | While datagrams arrive through a queue, a source has four times that queue besides. |
| A fetch that had waited 200 ms went ahead of the others. So all took turns, and none had a whole block when the deadline came. | In a burst it does so only once the others have had eight blocks. |

A get that waits its turn may now also change its source after its first seven seconds.

**Wrong guesses.** To slow the probes of a lone get too let a source drip for ever, and upset the gets beside a split's copies. To excuse a source only while earlier asks were being answered missed those whose asks were dropped.

**A bug in the first fix,** found by an independent test on real processes. When the burst's source died, patience stayed slow for seconds though nothing arrived, and gets at 10 Mbit/s missed their two seconds. It now returns to normal after 250 ms without a datagram (`TestABurstSoonGivesUpASourceThatHasDied`).

**Measured.** On real processes all 40 are served within 24 s, with buffers of 50, 200 and 1,000 ms. The link needs 22.

**Cost.** On a link with a long queue, a dead source is found later while other bodies arrive. No message changes.

**Test.** `TestABurstOfGetsOnASlowLinkIsServedInTurn`. Without the fix, 11 to 40 of 40 are given up (simulated).

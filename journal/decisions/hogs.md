# A reader that ignores loss

**Problem.** Readers do the congestion control. One that keeps asking and admits no loss holds a source's queue full, and honest windows yield to it.
By claiming arrivals it raises the source's pace too. And since bad news needs [a second witness](aiming.md#reports), its good news silences its victim.

A source cannot tell that from the opposite case, an honest reader beside one that cries wolf. It can find out, or do something that is fair in both.

| Option | |
|---|---|
| Skip an ask now and then, as QUIC skips packet numbers | Not built. A skipped ask is a real loss to an honest reader, and near the end of a body costs it a round trip. |
| Proof of receipt: a sum over secret bits in each chunk | Not built. It proves arrivals, but not their times or the queue, and a reader can admit its losses and still ignore them. So it needs a ration as well. |
| Believe the worse witness | Not built. A liar could keep a new holder at its first 16 Mbit/s for everybody. |
| **Ration the hog when another is crowded out** | Chosen. Nothing changes on the wire, and nothing happens until somebody complains. A false complaint takes half the link, as pulling would. |

Measured over real sockets, in two namespaces joined at 100 Mbit/s and 20 ms, with a buffer of 50 ms (`go test ./internal/transport/bulk -cable -run Denial`). 15 gets of 2 MB, median and worst:

| The liar asks for | Before, ms | After, ms |
|---|---|---|
| Nothing | 188, 191 | 188, 190 |
| 0.95 of the link | 2,564, 4,139 | 348, 714 |
| Twice the link | 2,292, 3,959 | 341, 555 |

Simulated, with 30 mixes of how much the liar asks for and how much it claims, a get takes 315 to 450 ms while the ration holds. The get that sets it off takes up to 754.
A get of 20 MB that the liar joins took 29 to 36 s, and takes 3.7 to 4.7; alone it takes 1.7.

**The cost to the honest.** Every figure of the simulated speed and fairness tests is as before, to the millisecond. So are seven crowds of three to six readers, with loss, starved processes or TCP beside them.
Over the real sockets at 60 ms, the medians at no loss, 1% and 5% were 228, 287 and 290 ms, and are 228, 290 and 290.

**What failed,** all simulated:

- Taking any heavy loss for a complaint. A newcomer that overflowed its own slow link made another's 60 MB take 5.1 s in place of 0.8.
- Taking only loss without a queue, which is how a buffer looks that was full already. A liar that asks for 0.95 of the link builds no queue until its victim comes: 1.6 s.
- Waiting for loss at all, in a long get. Its window yields so well that it loses little. So a rate that has collapsed behind a queue is a complaint too.
- Rationing every reader that had had 5 MB. Six honest ones at 5% loss took a fifth longer. Only one that has more than all the rest together can be the cause.
- Letting repairs complain: a client's 8 MB took 1.3 s in place of 0.8.

**What is left.**

- A liar that keeps the buffer full but losses under a tenth is never rationed. A get then takes 610 ms, over three times as long as alone.
- The ration lasts 4 s, since it may be unjust. So where gets are rare each has to set it off again.
- A false complaint holds an honest reader of 20 MB to 3.2 s, in place of 1.7. At a holder that has had no other reader it is 6.8 s, for nobody vouches for more than 40 Mbit/s.
- That floor also means that an uplink slower than 40 Mbit/s is protected less, and one under 20 not at all.

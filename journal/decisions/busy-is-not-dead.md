# A late home is not a dead one, and a stuck search shuts the door

**Problem.** After [extra work was bounded](trouble-adds-no-work.md), a restart of every lab still took four times the calm's datagrams, and nobody had played a flood against [the new door](gets-are-refused-last.md).

We counted every message by its kind, second by second, in the simulator and in real processes that share one table in memory ([the patch](busy-is-not-dead-census.patch)).
Real figures are of 200 or 300 nodes and the lab on three cores of a full machine, whose speed swung by a factor of two within minutes. So only the rival that ran in the same minute compares, and only large differences count.

## What the counts showed

- **One hiccup cost five seconds** (measured). At 1.3 times its best rate a fleet's homes were 200 ms late for a moment. Each get then took its home for dead, and in the next two seconds the laptops sent 9,750 `Ask`s and 5,050 `Hail`s, where they had sent 100 and 110. The labs dropped 12,000 requests as stale. The homes' late answers were thrown away.
- **In a steady flood the door let in twice what was served** (measured): 555 gets a second were in time, and 522 waited two seconds to be refused. Half of the labs were seconds behind and half idle, and the median of their lags was mild.
- **The budget's burst is the storm** (simulated). A laptop makes a get every two seconds, so in a short outage nearly every failing get is its node's first, and has all 60 calls to spend. No memory of earlier gets can help. The evidence must come from within the get.
- **The ring is now the larger part** (simulated). In seconds 2 to 6 of a split its requests rose from 0.9 to up to 22 for each node and second, which was 45% of all datagrams. Gets and their searches hardly rose.

## The changes

| Change | What it gains by itself |
|---|---|
| After two silent homes a get asks the holders, and hails the other homes only if one of those helps. Otherwise it hails the labs once, at 1.2 s. Meanwhile the node affords three calls, and not sixty. | While all labs are down a get takes 30 datagrams, for 38. The fleet's datagrams in those two seconds fall from 31,600 to 11,800, and in the restart's 15 s from 2.9 to 2.5 times the calm's (simulated, 400 nodes). A dead campus costs its first get 0.1 s more. |
| A call to a home that was given up still passes on its reply. A holder's offer that encloses the body is taken, though a home has been asked. | Not measured apart. A cut campus whose only lab pauses for 0.5 s now serves its get. |
| Two keepers in a row that tell of a lag stop hedges and repeats at once. A near call on an open session is sent three times, not four. With two holders silent in an overload, no more are asked. | With the two rows above, 1,326 gets a second in time at 2.6 times the best, for 984 (measured once, side by side) |
| Once a get has missed its two seconds in an overload, a node refuses new ones in proportion to its searches that have had no answer for 250 ms. | The next table |
| Puts are refused only once the lag has passed 90 ms, but then from 10 to 50 ms of the median too. Their refusals no longer prolong that. | Nothing that showed in a flood: 97.4% of gets in time for 96.4%, with an earlier form. A machine with a standing lag of 50 ms again refuses no put, where it refused 29% of the draws. |

Settings were changed every seven seconds in two running fleets. Gets a second that were in time, and that were refused only after two seconds, in two turns each (measured):

| The door | 200 nodes, 2,400 offered | 300 nodes, 1,800 offered |
|---|---|---|
| The ramp alone | 555 and 522; 522 and 523 | 479 and 319; 393 and 347 |
| A lower ramp, 30 to 150 ms | 411 and 318; 480 and 229 | 334 and 400; 406 and 209 |
| A ramp of 50 to 250 ms on the mean of four keepers | 686 and 216; 516 and 63 | 481 and 245; 420 and 134 |
| A third as many for each search older than 400 ms | 843 and 60; 469 and 90 | 586 and 106; 418 and 122 |
| **A tenth as many for each older than 250 ms** | 729 and 28; 548 and 66 | 580 and 31; 468 and 48 |

We had expected a lower ramp to do it. It does not, since no statistic of the answers sees the keepers that have yet to answer.
One search at a time was as good, and steadier, but would refuse a download's parallel gets.
The chosen rule at first needed no miss, and then refused up to 17% of the gets beside bursts of proofs, all of which would have been in time (`TestTinyGetsStayInTimeBesideProofs`, twelve seeds). That test misses on half of its other seeds, with or without these changes.

## What failed

- **Remembering which keepers are behind,** to pass them over and to repeat nothing to them: no gain in five turns of two fleets.
- **Ending the darkness at any keeper's word.** Labs come back one by one, so the first of them let every waiting get loose at once. The burst was as large as before, only later.
- **Trying one more home every 300 or 450 ms,** in place of one round of hails. A cut campus's last lab was then found too late.
- **No challenge for a bare hello after a restart.** That saves a round trip, and about a twelfth of the restart's datagrams (simulated). But a replayed hello would open a session, which the link promises never to do.
- **[Asking only the four likely holders](busy-is-not-dead-sparing.patch) once homes are silent.** No gain on three seeds.
- **A 404 from votes that the home gathers** was reckoned again, and not built. The reader must still check 48 certificates and 48 signatures, and itself ask every keeper whose vote the home withholds.
  So the reader's cost only halves, labs save about a twentieth of their time, and no get is sooner. That does not pay for a second way to a 404.

## What is left

- **On a simulated host that is half busy, the restart's gets are no better:** 75% in time on three seeds, before and after. The quiet while labs are down buys nothing there, since a simulated start is free. Their return then fills the host with handshakes, of which most are the ring's and the roster's.
- **A restart is still over twice the calm.**
- In a flood on shared cores the labs get under a quarter of the processors. Laptops take half, mostly to refuse, and a fifth of every process's time is the Go runtime's monitor thread (measured).

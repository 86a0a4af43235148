# Loss without a queue: shallow buffers, and homes that begin together

*The trunk and the streams' windows have since become [one window](shared-uplinks.md).*

**The problem.** A [trunk](one-window.md) takes loss for a radio's unless it sees a queue of 8 ms. A buffer of 5 ms never shows one, so TCP kept 6% of such a link.
Nor does a new home see a queue that was there before its first datagram: eleven lost 16 datagrams in 100, and forty lost 59. Figures are simulated unless they say otherwise.

## A shallow buffer

A radio loses datagrams whatever the queue is, and a buffer only when it is full. So the trunk counts losses and arrivals at low queues, and calls the buffer shallow once chance cannot explain how few of the losses came there.
A long download then keeps to CUBIC. A get of a usual blob does not, so it pays nothing.

| Each adds to the last | TCP's share beside 64 MB from three, at 40 and 5 ms (4 to 6 seeds) |
|---|---|
| As it was | 0.04 to 0.07 |
| The count | 0.13 to 0.37. A buffer that we keep full has no low queues to count |
| Dips of the pace, and a verdict that lasts | 0.25 to 0.40 |
| "Long" by what is still wanted, and not only by age | 0.28 to 0.65, but alone on that link 48 MB took 10.7 s, for 4.7 |
| The first cut from the rate used, and not from CUBIC's | 0.32 to 0.59, and 5.4 s alone |
| From the least rate that has had a loss | 0.48 to 0.60, and 5.3 s alone |
| As committed, with small changes for other tests | **0.19, 0.38,** 0.47, 0.50, 0.52, 0.54 |

So two seeds in six still miss 0.4 over their 20 seconds. So do two at a buffer of 2 ms, and two at 10.
**Measured** beside the kernel's Cubic for 45 s, in Mbit/s against ours: 26.5 : 30.5 at 77781110, and 38.3 : 31.0 at 79e63034. It had been 4 : 60.

Two mistakes. A dip that lowered the window made 48 MB on a jittery link with 1% loss take 5.5 s, for 4.3; it now holds only the pace.
And a laptop that moved from a shallow buffer to such a link needed 110 s for 32 MB, since jitter passed for the full buffer. The verdict now lapses after a minute, or when cuts to a tenth have not helped.

| Loss | 2 MB, ms, before and after | 48 MB, s | A new lab's first 2 MB, ms |
|---|---|---|---|
| None | 198, 198 | 4.25, 4.25 | 250, **262** |
| 1% | 224, 224 | 4.28, 4.28 | 287, **299** |
| 5% | 232, 232 | 4.34, 4.39 | 314, 322 |
| 20% | 449, 460 | 64, 64 | 790, **1,197** |
| None, behind 5 ms | 233, 236 | 4.7, **5.3** | 319, 326 |
| 1%, behind 5 ms | 236, 236 | 5.1, **7.7** | 326, 353 |

## Homes

A trace showed that the start was the smaller part of the loss. Homes that had backed off jumped to their peak whenever a second source, whose floor had the queue in it, seemed to get round it.

| Each adds to the last | Lost in 100: eleven; forty |
|---|---|
| As it was | 16; 64 |
| No jump among others, growth that starts slowly after a cut, a round that ends at an overflow, one witness where the floor is new | 9; 17 |
| A new node's second transfer shares its first window | 5; 11 |
| That window has 128 datagrams, and not 160 | 3; 8.5 |

Homes that have fetched from one campus before start at full speed, and still lost 36 (74 before). Their floors now begin at the round trips that gossip has measured, which made it 9.
A wired node could take any loss over a tenth for overflow. That gained 1 in 100, and made a first get at 20% loss take 2.6 to 4.3 s. **Dropped.**

**Less loss did not make the bell faster,** as we had assumed. The slowest of eight blobs took 1,043 ms before and 1,052 after (mean of 64), and the worst of all rose from 1,331 to 1,576.
Starts by size, growth by age, a queue allowed by age, and faster growth into an emptied link each moved the mean by 3% at most.
Measured with eleven labs at 77781110, the first bell's p99 was 1,088 and **1,152** ms, and one second bell had a late get. Commit 4de7a3b0 went after those stragglers.

## One slow holder of two

Of 24 simulated cases, with a link at a tenth or a slow disk, 21 take the same time as at b00934b3. Three are **slower,** all at a reader of 100 Mbit/s with a holder on a slow link: 87 to 90 ms and 281 to 300 at 10 ms, and 402 to 511 at 150 ms. The cause was not found.

## The tests, made strict again

77781110 had given the laptop that moves to a radio half a second more, and dropped its case at 5% loss. At 1% the first bound of 1.25 times the floor holds again (1.17 to 1.23 on six seeds).
At 5% it does not: 1.28 to 1.84 after a shallow buffer, and 1.10 to 1.72 after a deep one. That case is back as a known issue.
The first download takes 1.22 times the floor behind the shallow buffer, but 1.8 on two seeds of six, which is over the test's bound.
The gets of a split were held to nine in ten within 2 s, and are now held to 99 in 100.

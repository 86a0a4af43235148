# One window for all of a node's transfers

*The trunk and the streams' windows have since become [one window](shared-uplinks.md).*

**The problem.** Each stream had its own window, which opened at the rate of the node's own link. Three sources took up to five times a Cubic download's share.
Eleven homes behind one uplink each opened as if they had it alone. And sixteen gets overflowed their reader's socket.

**The choice.** A `Trunk` is one CUBIC window for all that comes from other campuses, and another for the node's own campus. Each stream keeps its window, for a queue that only it meets.

- Sources are at different distances, so the trunk's size is a rate, and a datagram in flight weighs on it by its round trip.
- It takes what is idle, and gives that back when a queue stands. CUBIC's rate is the least that it keeps.
- A queue is the trunk's only if two transfers meet it and none gets round it, or if the offer had met it already, or after half a second.
- The least round trip to each *campus* is remembered, since in a large network every source is a stranger. An offer that took longer than that starts an idle trunk at a fifth.

## What it gains

What Cubic keeps of 100 Mbit/s. The kernel's figures are measured, in Mbit/s against ours, three runs each at f4651d6. The others are simulated shares, with one seed.

| Round trip, buffer | Before | After |
|---|---|---|
| Kernel, 40 and 50 ms, 64 MB from three | 15-20 : 75-80 | 45-50 : 46-51 |
| Kernel, 10 and 50 ms | 19-28 : 68-76 | 43-44 : 52 |
| Kernel, 40 and 200 ms | 53-60 : 37-43 | 62-69 : 27-34 |
| Kernel, 40 and **5** ms | 4-6 : 80-82 | **4-5 : 57-67** |
| 40 and 50 ms, 64 MB from three | 0.21 | 0.46 |
| The same, eight parts of 2 MiB at once | 0.03 | 0.52 |

Over eight seeds, with buffers of 20 and 50 ms, the simulated share was 0.38 to 0.62. **A buffer under 8 ms is unsolved:** its losses look like a bad radio's, which must cost little.

A bell behind an uplink of 100 Mbit/s, simulated, mean of four seeds: when the last body ends, over the uplink's own time; datagrams dropped; crossings.

| Homes, bodies | Before | After |
|---|---|---|
| 1 fresh, 8 | 1.18; 0; 1.06 | 1.13; 0; 1.05 |
| 11 fresh, 8 | 1.20; 6%; 1.06 | 1.18; 16%; 1.06 |
| 11 that have each had the uplink alone, 8 | 1.40; 83%; 1.19 | 1.15; 12%; 1.06 |
| The same, 40 | 1.20; 82%; 1.17 | 1.07; 12%; 1.05 |
| 40 fresh, 40 (an earlier version) | 1.09; 29%; 1.06 | 1.10; **54%**; 1.06 |

Homes that begin within one round trip cannot know of each other, so some loss stays. Fresh ones lose more than before, since a wired node now starts at 100 Mbit/s.
We had aimed at 10% and missed it: the test allows 20%, and leaves out the forty.

On real processes (30eac339, one run each, no copy on the campus) a bell's first reads had a p99 of 938 ms with one lab, 1,200 with eleven, and 1,411 with a lab of 100 Mbit/s. All were in time, at 1.08 to 1.11 crossings.
Without the trunk the first two had 1,148 and 1,034 ms, so for eleven labs no gain shows there.

Behind an uplink of 4 Mbit/s the same bell cannot be served. Every get had its answer in time, 96% of them a 503. But readers left a home that brought nothing for 3 s, and the blobs that did come cost 4.4 crossings.
They now wait 6 s. At 12 Mbit/s that took crossings from 1.54 to 1.25 (one run each, short of processors). 4 Mbit/s was not run again.

## Each step, and the wrong ones (simulated)

| Change | Result |
|---|---|
| A trunk that answers for any queue | TCP's share 0.21 to 0.32. But one slow source cut it for all: a late second source took 674 ms, against a limit of 410 |
| Two witnesses, and giving back what was idle | 0.47, and a cold read after a slow source fell from 469 to 207 ms. The downlink's gauge now also wants two witnesses |
| The offer's round trip as a warning, with floors that do not lapse while idle | Eleven homes' drops fell from 78% to 10%. The trunk alone had done nothing for them |
| Lost chunks asked for twice only on a clear path, and no hedge in a queue | Crossings 1.25 to 1.09 |
| A fresh wired node starts at 100 Mbit/s | One home 1.22 to 1.10, but eleven dropped 52%. With a first window of 160 datagrams: 1.11 and 15% |
| Half a start towards any unknown campus | A lone cold read took 1.21 times its floor. **Dropped** |
| Believing a floor outright | A route that has become longer would look like a queue for a minute (reckoned). Now only a rise counts, until a buffer overflows |
| Slower growth after a crowded start | No gain. **Dropped** |
| Two rounds without growth after a cut beside a rival | The worst of eight seeds rose from 0.29 to 0.38. We had been keeping up the very queue that our floor included |
| No fast growth for 16 rounds after an overflow that showed no queue | Fresh homes cannot see a queue, and their last body took up to 1.7 times the uplink's time. On a link with 20% loss a get's p90 was 9.8 s, where the old code had 0.4. **Dropped:** now 1.28 and 0.6 s |
| The same, for four times as long each time (6c6cdabc) | TCP's share at a buffer of 5 ms rose from 0.07-0.12 to 0.08-0.42. **Reverted** for the lossy link's sake |
| Ticks and batches of 3 ms, for fewer wake-ups | TCP's share fell to 0.38, and a third copy's to 0.13. **Dropped** |

Fetches were ordered by their time at the pace of the moment, so one that began while the gauge was cold went last. They are now ordered by a count of chunks.

## One slow holder of two

Mean of eight gets in ms, before and after, simulated at 884a2708. The nearer holder's link has fallen to a tenth, or its disk takes some ms for each batch.

| Reader, round trips | Link, 200 kB | Link, 2 MB | Disk, 200 kB | Disk, 2 MB |
|---|---|---|---|---|
| 100 Mbit/s, 2 and 3 ms | 53, 43 | 173, **184** | 175, 33 | 250, 191 |
| 20 and 21 | 107, 81 | 211, 197 | 122, 70 | 212, **247** |
| 10 and 40 | 110, 90 | 210, **229** | 152, 80 | 227, 229 |
| 150 and 160 | 452, 396 | 392, 402 | 316, 321 | 472, 489 |
| 1 Gbit/s, 2 and 3 | 19, 19 | 30, 25 | 22, 13 | 28, 28 |
| 20 and 21 | 37, 37 | 99, 61 | 40, 41 | 85, 62 |
| 10 and 40 | 27, 27 | 108, 87 | 30, 31 | 100, 69 |
| 150 and 160 | 167, 167 | 464, 394 | 170, 171 | 324, 316 |

Hedging by whole blocks was at first up to 45% slower. It took a quicker estimate of each source's pace, and a round trip added for one that overflows.
At 0, 1 and 5% loss, 150 gets of 1 MB had the same p50 and p90 as before within 5%, and the worst was up to 10% slower.

## A new node's link

A new node took its link for 32 Mbit/s, so it was a slow relay. Towards its own campus it now guesses 100 Mbit/s, or 1 Gbit/s if it is always on. A fresh lab served twenty laptops in 339 ms, and no longer 537 (simulated).
Two peers that both meet a queue suspend the guess. Making it towards all campuses cut a third copy's share of a slow uplink to 0.17, since a pace that never binds shares nothing.

## Two things that the tests had passed by luck

`TestAReaderThatDeniesLossIsHeldToItsShare` failed after changes that had nothing to do with it. On six other seeds the old code missed its limits in five gets of 24.
A reader that reports nothing is now sent no more than two windows, and a steady loss beside a hog counts as a complaint. Two of 24 still miss, at 780 ms against 660.

A slow reader whose own link overflowed had a fast one rationed in 7 seeds of 24, because its losses were reported after its queue had drained. Its deepest queue now counts: none of 24.

# One window for all of a node's transfers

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
| 1 fresh, 8 | 1.18; 0; 1.06 | 1.14; 0; 1.05 |
| 11 fresh, 8 | 1.20; 6%; 1.06 | 1.14; 10%; 1.05 |
| 11 that have each had the uplink alone, 8 | 1.40; 83%; 1.19 | 1.11; 16%; 1.06 |
| The same, 40 | 1.20; 82%; 1.17 | 1.07; 9%; 1.05 |
| 40 fresh, 40 (an earlier version) | 1.09; 29%; 1.06 | 1.10; **54%**; 1.06 |

Homes that begin within one round trip cannot know of each other, so some loss stays. Fresh ones lose more than before, since a wired node now starts at 100 Mbit/s.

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
| Ticks and batches of 3 ms, for fewer wake-ups | TCP's share fell to 0.38, and a third copy's to 0.13. **Dropped** |

Fetches were ordered by their time at the pace of the moment, so one that began while the gauge was cold went last. They are now ordered by a count of chunks.

## A new node's link

A new node took its link for 32 Mbit/s, so it was a slow relay. Towards its own campus it now guesses 100 Mbit/s, or 1 Gbit/s if it is always on. A fresh lab served twenty laptops in 339 ms, and no longer 537 (simulated).
Two peers that both meet a queue suspend the guess. Making it towards all campuses cut a third copy's share of a slow uplink to 0.17, since a pace that never binds shares nothing.

## Two things that the tests had passed by luck

`TestAReaderThatDeniesLossIsHeldToItsShare` failed after changes that had nothing to do with it. On six other seeds the old code missed its limits in five gets of 24.
A reader that reports nothing is now sent no more than two windows, and a steady loss beside a hog counts as a complaint. Two of 24 still miss, at 780 ms against 660.

A slow reader whose own link overflowed had a fast one rationed in 7 seeds of 24, because its losses were reported after its queue had drained. Its deepest queue now counts: none of 24.

# Keeping a campus's shared uplink full

**The problem.** With eight uplinks of 80 Mbit/s 60% full, and no fault, one get in seven was late. Three controllers shared the job: a window for each stream, [one for them all](one-window.md), and the reader's gauge of its own link. Each took a queue anywhere for its own, and they gave way together.

## Where a late get's time went

Measured at 51aabf68, on real processes, in an hour at the peak in which one campus is lost or the network splits.

| | A campus is lost | A split |
|---|---|---|
| Gets in time, before; during | 84.9%; 85.6% | 76.5%; 29.1% (on overloaded cores) |
| A lab's late fetch from another campus, mean | 6.5 s | 9.8 s |
| Of that, before the transfer began | 0.07 s | 0.13 s |

So the time went in the transfer, on uplinks that carried 48 Mbit/s of 80. A third of the laptops' gets also crossed by themselves beside their home.
The floor, reckoned as a fluid, is a p99 of 1.1 s if the oldest get goes first and 1.7 s if all share alike. At 85% of the wire's efficiency the first rises to 1.7 to 2.1 s. **So the target needs both: nearly full links, and nearly the right order.**

## The options

`consortium_test.go` in package pull has campuses whose uplinks are shared both ways, with labs, laptops, open-loop gets, TCP and policed links. `go test -run Survey -survey` prints these in seconds.
They are simulated, and count only the gets that cross.

| In time | Eight campuses | Four, as in a split |
|---|---|---|
| As it was | 77% | 88% |
| As it was, drawing on two holders | 73% | |
| [A window for each stream](shared-uplinks-a-window-a-stream.patch), which aims at a queue by its get's age (on a095228d) | 81% | 73% |
| The same, at its best settings | 88% | 85% |
| One window, and each stream braked by its own queue | 75 to 79% | |
| One fixed window of a link's worth, as a yardstick | 96 to 98% | 95 to 97% |
| **One window that heeds only the queue that all its paths meet** | 99.6% | 99.9% |
| The same at 6% more load, with 2 ms of delay in the hosts | 98.5 to 99% | 97 to 98% |

A window for each stream cannot move room from a source behind a busy uplink to one behind an idle one within a get's second. The fixed window showed that little feedback was needed, and the choice is that window with as little as makes it safe.

## The choice

A reader has one `Window` for its campus and one for beyond. It gives the room to the get that would end first. Nodes behind one uplink take turns through its queue: each aims at a length by its urgency, so repair yields to gets, and a new get to an old one.
A `Path` only keeps a slow source from holding room that it cannot fill. The reader's gauge is gone. The source's remains as its pace, once for its campus and once for beyond.

| What each gains alone (simulated) | Without | With |
|---|---|---|
| Pulls carry a stamp, so the queue that they meet is not taken for the data's (on the losing design) | 77.7% | 87.9% |
| A source paces far readers apart from near ones | 98.3% | 99.9% |
| The window ignores a queue that only one path meets | 98.7% | 99.6% |
| After a slow get, two holders are asked from the start: the median | 760 ms | 668 ms |
| The oldest get is due a share whatever the queue | within the noise | |
| A lab's own students, while other campuses queue: the slowest | 7.4 s | 0.24 s |

| Each adds to the last (measured, one run each) | Before a campus is lost | After |
|---|---|---|
| 51aabf68 | 84.9% | 85.6% |
| One window (the router lagged) | 92.4% | 97.4% |
| The source's two paces, and fewer races | 96.7% | 96.3% |
| A home says that a get is in line, so no blob crosses twice | 97.4% | 98.75% |
| The oldest get's due, and two holders | 98.95% | 99.09% |

A stranded copy takes 95% of an idle link, and 8% of one for which clients wait. Beside TCP a window has 42 to 70% of the link (both simulated).

## Beside 51aabf68, on real processes

Six cores of a busy machine, and shortened workloads. One run each, where three were planned.

| | 51aabf68 | Now |
|---|---|---|
| `afternoon`, 56 nodes: p50; p99 | 118; 739 ms | 116; 760 ms |
| The same at 1% loss | 126; 724 ms | 126; 760 ms |
| `lecture-hall`'s bell: p50; p99 | 67; 624 ms | 60; 555 ms |
| Its afternoon with cold caches, which overloads the hall's uplink: late gets | 56 | 37 |
| Five campuses of 40 Mbit/s, and blobs of 1.2 MB: in time | 92.6% (on overloaded cores) | 98.75% |
| Sent for 4 MB through a policer | | 5.4 MB |

An earlier run of that hall had 609 late or refused, on every campus alike, while the harness's router lagged by 34 ms. Its bell had a p99 of 893 ms. We take that for the machine's doing, and have not shown it.

At 1% loss the p99 of first reads was 796 ms against 744, which one run cannot tell from noise. **The split has no valid run with this design:** it overloaded the six cores. With stranded copies yielding, on cores that were 93 to 95% busy, 91.6% of all gets were in time before it and 93.7% during it. Without that, on cores that were 99% busy, 56% and 22%. Nor has `lecture-hall` at its full length.

## What we guessed wrong

- That more feedback would help. Each brake that we took out gained more than any that we put in.
- That windows weighted by age, or the oldest first at the source, would order the gets. Neither gained anything.
- That a window should lower its idea of the link while others fill it. It then never took the gaps.
- That a level queue is a longer route. It is also what nodes make that all aim at one length.
- That repair may compete once a queue has stood for five seconds. Its own queue then kept it standing.
- That the code would shrink. There is one controller at the reader where there were three, but congestion grew from 1,392 lines to 1,579, and pull by 156.

[The next entry](uplinks-at-the-peak.md) goes on from here.

# Classes of traffic: one rule for links and processors

**The problem.** An independent check lost acknowledged blobs on real processes in two ways. With 2 MB/s links that clients filled, third copies waited for minutes, and two more crashes lost 5 of 120.
With 18 labs on one core under 1,200 gets at once, five deaths and then two more lost 390 of 70,000 (411 when we ran it). The transport knew only "background or not".
The processor had exemptions that ended when a holder had lost over four partners, which is when they matter most.

**The choice.** Four named classes (`internal/traffic`): last copy, third copy, client and background. A link is shared by their weights, 64 : 16 : 16 : 1.
On the processor each has its own range of lag over which it gives way, and blobs at risk split the time evenly with clients. [The design](../../docs/design/overload.md) has the rule.
It replaces `Request.Hurry`, `hurries`, `overtakes`, `seesCritical`, the limit of four lost partners, the quarters of the window and of the pace that were kept in reserve, and the transport's flag.

## Links

Simulated in `pull`: the part of a 2 MB/s link that one fetch gets in its first 8 s, beside 40 clients.

| The bottleneck | As background | Fetched as a put is | Third copy | Last copy |
|---|---|---|---|---|
| `--upload-limit` | 6% | 2% | 48% | 74% |
| `--download-limit` | 6% | 1% | 48% | 74% |
| A slow uplink | 6% | 3% | 47% | 69% |
| A slow downlink | 6% | 1% | 44% | 66% |
| An uplink that was 1 Gbit/s until just now | 2% | 2% | 31% | 42% |
| Such a downlink | 2% | 3% | 44% | 63% |

To fetch urgent copies as puts passes the check's script, but it is one client's share, and shrinks with the crowd.

The fifth row was 2% for every class at first. A gauge lowered its rate only while its own pace was what held transfers back, and a queue that never binds shares nothing.
Now the losses of a blob at risk have it measure anew (`Gauge.Contend`). That took three steps, of which the first two gained nothing on the uplink: heed trouble though the pace does not bind;
take loss without a queue for trouble, since a transfer that begins in a full buffer sees none; and believe each reader, since among 40 the last two to report rarely agree.
Beside only two clients on such a link there is too little loss for that, and a copy gets 20%.

The weights alone left a tail on real processes: the last blobs took 60 to 70 s under `--upload-limit` and `--download-limit`. Two deaths are noticed one after the other, so some blobs had set out as spare copies.
With a lane for each class at the holder, such a blob gets another copy at once, and the same runs took 20 to 30 s (measured, once each).

## Processors

These designs were built. Three gauges, of which the simulated hosts are extreme: a small copy costs one of them a tenth of a second.

- *Flood* (measured): the check's script. The time until 15,500 blobs with two copies have three.
- *Five dead* (simulated): 25 nodes, 1,000 blobs, nine times the calm's gets, eight seeds. Of 832 last copies, those left after 60 s and 90 s.
- *Split* (simulated): 70 nodes on hosts that are 70% busy, 4,000 blobs, four seeds. Gets in time in the cut and as it heals.

| Design | Flood | Five dead | Split |
|---|---|---|---|
| Before | 10,679 left at 67 s | 72, 0 | 40%, 76% |
| All repair yields to clients | | 322, 112 | 73%, 89% |
| A fixed 32 at each holder, and 16 at each keeper | | 97, 33 | |
| Credits at the keeper: each request that it serves earns a part of a copy | 142 left at 33 s | 179, 51 | 22%, 23% (with smaller floors) |
| Credits at the holder (commit 43fb8a38) | 2,159 left at 34 s, and 520 fifth copies | 101, 24 | 22%, 39% |
| Windows halve with each 250 ms of lag, and last copies' with each 500 | 39 left at 33 s | 41, 0 | 20%, 13% |
| The same with 100 ms and 400 | | 7, 0 | 20%, 35% |
| Third copies give way to an eighth, and no further | 1,071 left at 33 s | 24, 0 | 20%, 15% |
| And the three fixes below (commit 2d2efdd1) | none left at 23 s | | |
| **And credits as a second limit (kept)** | **373 left at 34 s** | **20, 0** | **24%, 50%** |

We expected credits to win, since they are a true share. But they add work in proportion to a load that is already too much. The lag passed two seconds, live machines were taken for dead, and their blobs joined the line.
A window that shrinks with the lag cannot do that. Halving alone has the opposite fault, that clients' lag takes the share: with steps of 125 ms and 6,000 clients, 3,736 blobs were left at 73 s, and with the floor of an eighth 13.

We then took windows alone for the answer, until `TestGetsStayInTimeBesideARepairThatWouldFillTheHost` failed. Its host is half idle, and loses 8 labs of 20. Repair made the lag all by itself, and 14% of the gets were in time.
So each design has the half that the other lacks. The window says how much the machines can bear, and the credits whose turn it is. With both as limits that test has its 99% again, and the flood takes ten seconds longer.
The least number of copies under way was tried at 1, 2 and 4. The simulated split then had 43, 38 and 24% of its gets in time. We kept 4, since it is all that repair has where something other than clients causes the lag.

Three faults showed only at that fivefold flood:

1. **A crowd made its node deaf.** Closed-loop clients pile up at the slowest node. With 1,900 waiting for its one lock, each datagram and tick waited behind them all, and it took in no copy for 50 s.
   Now clients wait for the lock one at a time. By itself that cut the blobs with five copies or more from 2,416 to none, and the gets that failed for want of a holder from 4,400 to 25.
2. **A transfer never stalled on a machine that kept pausing,** since each pause began its patience anew. Now only the pause is left out.
3. **A busy reader's newest ticket could be the first to lapse,** since it had its oldest one's place in line. With the second fault, a copy then hung until its call was late.

The last two were found by reading, to explain a dozen stragglers in each run. Each has a test that failed, and they were not measured apart.

**Tried, with no gain** in the simulated overload: more patience for a request to copy; not taking a silent keeper for a full one; asking a partner at once when another holder says that it is silent.
Not tried again: letting a frozen node hear before it has asked for orders, which [had failed before](../bugs/l8-copies-counted-on-hearsay.md).

## The price

Measured once each: 18 labs on one core, 35,000 blobs, 800 gets a second, and one campus of three cut off for a minute.

| | Gets in time in the cut | In the 40 s after | Last copies on the small side after 20, 40 and 60 s | Copies a blob has afterwards |
|---|---|---|---|---|
| Before | 98.5% | 97.9% | 20,460; 11,453; 4,759 | 5.0 |
| Windows alone | 87.5% | 92.0% | 14,419; 0; 0 | 5.7 |
| **Windows and credits** | 97.4% | 93.6% | 18,903; 4,527; 0 | 5.4 |

The simulated split is far worse, since even the least windows overload those hosts. It also leaves more last copies after a minute, 2,380 where 1,613 were: holders that have none go on to their third copies, on the same processors.
The order holds at each holder and each keeper, and not across a fleet.

In the check's flood, 43,444 gets were in time in the first 30 s, or 72% of those sent, where 32,449 or 55% had been. With 6,000 clients all third copies were there at 61 s.

## How other traffic joins

- **Upkeep's one account.** Add a class and its weight in `traffic`. Put it between `Client` and `Background`, since holder and keeper take the classes from there on for copies, in rising order.
  A `traffic.Queue` counts any unit, and knows nothing of bodies: mark the class as waiting in `Server.next`, and charge its datagrams to the same queue and to the uplink's gauge.
  Its hard limit in bytes is a pacer beside the queue, as `Reader.spare` is for background copies. On the processor it is one more case of `Peers.Leeway`. Heartbeats must not give way there, for every third copy waits for one.
- **Shared windows.** The queue decides only where this node's pace binds. At a bottleneck further off, each stream's own window decides, and a copy is one flow among many.
  When a node's streams share one window, make room in it a second condition of the loop in `Reader.share`. The weights then hold there too, and `Gauge.Contend` may no longer be needed.
- **Left as it was:** a put's own window and its guess at the uplink (`blobs/window.go`, `blobs/uplink.go`), and `repair/pace.go`. They decide how many bodies begin, and not who gets the link.

## Two bounds that were put back

An independent check found that two new tests had been loosened while this was built. Repair's least share of the processor is 25% again, and measures 27%.
The shares of a link have their first floors again, with two clients as with forty. Steady links meet them. One that has just become slow gives as little as 0.20 (simulated), which is now a known issue.

# L8: copies that were counted on old hearsay

**How it showed.** In one simulated story of 40, a blob stayed at two copies for as long as gossip filled its holders' ceilings.

**Who found it.** Found by an independent review of 7103b56.

**Cause.** The two holders had been told that three machines behind a cut held the blob too. Those had been rolled back since.
A partner that has only been heard of is meant to get a thorough comparison when it first answers, and that waits for no ceiling.
But it was marked only if a heartbeat ended its silence. With a full ceiling the view often ends it first. The comparison was then an ordinary one:
its first 16 checks found nothing missing, and the other 3,012 waited for room that never came. The partner's copies counted all the while.

The same happened, with no race, if the holder had met the partner after the rollback, and was given the old word while the partner was silent.

**Fix.** The mark is set where the doubt arises, whatever ends the silence: when a partner falls silent that has never answered or has word of its copies
still to confirm, and when a holder takes another's word about a silent partner.

A first form of this fix doubted all such word. After any plain cut every holder then compared everything at full speed: 16 KB/s in
`TestACutIsRepairedWithoutAskingAndMadeUpUnderTheCeiling`, where 5 are allowed. So a request to copy now names the run in which each holder
is known to have had the blob. Word of the run that the receiver knows too needs no check, since a stamp will show any later start.

**Cost.** After a cut behind which machines restarted, more comparisons go at full speed, and so more maintenance comes in the first minute.
A request to copy is up to five bytes longer for each holder that it names (link version 6). The data format is the same.

**Tests.** `hearsay_stories_test.go` in `internal/sim/storm`. Its two scripted stories each failed on 10 seeds of 10 without the fix, and pass on 20 of 20 with it.

## Overloaded and frozen machines (partly open)

Two reports from real processes had other causes: 23 blobs short for over a minute in an overload, and 46 at one copy for 20 s on frozen nodes.

**Causes,** traced in simulated overloads and on 18 real processes that each ran 7% of the time.

1. A congested holder believed no silence of a partner that was in its view. An overloaded view took 25 to 35 s to drop the dead, and a frozen node's never did, since it forgives everybody at each waking.
2. Nearly every heartbeat and request to copy had waited half a second, and was dropped as stale. So was a keeper's question for a large body. A frozen caller had also renumbered its call before it read the reply.
3. Under lag a keeper fetched one copy at a time, and a holder's pace took the wait for processors for a slow link.
4. One large fourth copy took all of a keeper's bytes, or of a congested holder's window, and third copies waited for its end. Found by reading.

**Fix.**

1. Where processors lag, a holder that has missed one partner sends all their heartbeats every 10 s. It believes the second miss in a row, if it has had no word from that partner between, and has heard another. A node that has slept is as careful, since it may be deaf.
2. Heartbeats and requests to copy are never stale, and keep their numbers through a sleep. Under lag a holder always sends a ticket.
3. While a holder has lost at most two partners, its third copies ignore the pace under lag, and a keeper fetches 16 of them at once. The lag then rises, and clients are turned away.
4. A third copy counts only its like, at both ends.

| After two deaths, until every blob has three copies | Before | Now |
|---|---|---|
| 24 real processes on one core, 4,000 blobs, 1,800 gets a second (measured once) | 30 to 35 s | 20 to 25 s |
| Simulated, 25 nodes, 1,000 blobs, nine times the calm's gets (ten seeds) | 45 to 60 s, and over 60 on three | 35 to 55 s, and over 60 on one |
| The same with 4,000 blobs | over 60 s on six of six | 45 to 60 s on four of ten |
| 18 real processes, each frozen 93% of the time: of 30 to 40 blobs, still short after 70 s | 38 | 14 |

The first row, the third and the cost in a mass failure are from a form that always sent heartbeats every 10 s under lag. It left 5 to 8 of the frozen blobs short.

**What failed.** We let every third copy go 16 at once. On hosts that are 70% busy, with 4,000 blobs, a split then fed itself: 6 and 7% of the gets were in time as it healed, where 52 and 40% had been. With four at once it was 12 to 27%.
Hence the limit of two partners. To keep datagrams for five seconds, in place of two, gained nothing.
A first form also sent more heartbeats where links were full. The trial `busy-uplinks` then had wrong successors in two more phases, so those are left as they were.
To send them every 10 s under any lag cost a tenth of the gets that `floods` serves, and failed its verdict on the gets afterwards on one seed of eight. Now it passes on all eight.

**Cost.** Repair begins earlier in a mass failure too. In the minute after a fifth of those busy hosts was lost, 74 to 90% of the gets were in time, where 86 to 91% had been. Later phases were the same within the seeds' spread (simulated, four seeds).
Under lag a holder spends up to 500 B/s on heartbeats, under the ceiling. After the frozen run some 180 blobs of 600 had five copies or more, where 60 had: a deaf machine now counts as silent.
A request to store has a new bit (link version 6).

**Left.** In the simulated overload all hosts together have 50 ms of processor time a second, of which 29 go on idling and on refusing gets. A copy costs at least 1.1 ms, and one seed has 1,007 blobs to mend.
Repair there now makes about 11 copies a second, and with no get served could make under 20. So `TestRepairKeepsUpInAnOverload` is still expected to fail.
And a node that is frozen for over two or three seconds is deaf until it has asked for the authority's orders, which it cannot finish in one moment. A blob whose last two holders are both such waits. To hear at once would let a revoked member in.

**Tests.** `overload_test.go` in `internal/storage`, and `TestAHeartbeatsReplyOutlastsItsCallersShortSleep` in `internal/rpc`. Each was seen to fail without its part of the fix.

## Three or four crashes, and frozen machines: further attempts

All are simulated. The overload is 25 nodes, 1,000 blobs and nine times the calm's gets. The cost is the trial `busy-hosts` with 70 nodes and 4,000 blobs, on five seeds.

**Kept: third copies go ahead of clients until five partners are lost,** and not three. It does not end the issue.

| A minute after the crashes, in 32 seeds together | Three, before | Three, now | Four, before | Four, now |
|---|---|---|---|---|
| Blobs under three copies | 1,371 | 470 | 6,228 | 2,798 |
| Those with one copy | 1 | 6 | 136 | 172 |
| Seeds with none under three | 12 | 18 | 1 | 5 |
| Blobs with five copies or more | 32 | 163 | 0 | 69 |

So under half as many blobs are open to two more crashes, and somewhat more to one. The second is [traced and mended](l8-last-copies-waited.md).
Of the gets, 32% were in time in a split where 34% had been, and 59% in its heal as before. Earlier phases were the same. No format or message changes.
`TestThirdCopiesDoNotGoOneByOneAfterFourCrashes` fails without it.

**Failed: a last copy always goes ahead of clients.** After four crashes no blob then had one copy at 60 s, on eight seeds, where 11 had. But no seed was back at three copies,
and every split paid for it: 26% of its gets were in time where 34% had been, and 50% in the heal where 59% had been.

**Failed: a node that slept for under five seconds goes on hearing,** and keeps its questions for the orders. Each node ran for 0.25 s in about every 3.75 s, and two died. Of 130 short blobs, in four seeds, none was mended in 200 s as things are.
With the change 108 were still short after a minute, and 37 after 200 s. That misses the minute by far, and a waking node would hear a member that was revoked while it slept. So it was not kept.

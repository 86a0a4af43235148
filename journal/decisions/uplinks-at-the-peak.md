# Busy uplinks, the second time

**The problem.** With [one window](shared-uplinks.md), the simulator had 99% of the gets that cross in time, and real processes had not. The first valid run of a split at the peak had 95.4% of all gets in time before it, and 94.3% during it (measured once, on a shortened workload).

## Where the time went

Traces of every lab's window, twenty times a second, showed three things that the simulator lacked or hid.

- **Peaks that were ten times the link.** The fleet is filled before its uplinks are limited. Half a minute later, one sample of a window in six still had the old peak, since each get was over before it had strained for long. Those windows lost up to half of what they asked for, and their neighbours gave way.
- **Uplinks that idled.** With three gets or more waiting, a campus's uplink carried 73 to 83% of its rate. At a load of 60% that is most of the tail.
- **Stranded copies in every gap.** They took about a fifth of each uplink, and each get spent its first round trips on winning that back.

No bytes crossed twice, and hedges were rare: three laptops crossed by themselves in a whole run. On overloaded cores they did so by the hundred, which is not mended.

## What each change gains

Simulated, with slow hosts, and only the gets that cross. The split has four campuses, one to three holders in reach, and stranded copies without end. It is harsher than the real workload. A figure moves by a point from one set of seeds to the next.

| In time | Without | With |
|---|---|---|
| A peak falls at an overflow, if under half of it has lately been carried (`proof.go`): eight campuses; the split without copies | 96.8; 93.4% | 99.2; 97.4% |
| Copies that can wait keep to a trickle for five seconds after gets have queued: the split; spare copies among eight campuses | 90.5; 97.0% | 95.7; 98.6% |
| An overflow cuts a tenth and not a third, a source drains its queue faster, and asks may wait longer in a source: the split | 94.3% | 96.9% |
| Urgency by when a node's gets will end, and not by their age: eight campuses at 12% more load | 94.0% | 95.2%, which may be noise |
| A home asks all four holders after a slow get: the median there | 881 ms | 793 ms |

The third row came from a regression over 53 random settings of 29 constants. A second round over 27 found nothing more.
Most of it was then taken back, and the row was not measured again. The longer wait made gets late beside last copies. The faster draining made a long download take a radio for a shallow buffer. And forty fresh homes lost 12% at their uplink unless a blind window is cut as before.

**The price.** Stranded copies have about 5% of a busy uplink, and not all that gets leave. At 60% load they could have had 20%. [The knobs](uplinks-at-the-peak-knobs.patch) of these trials are kept. They read each constant from the environment, by two functions that are not in the patch.

## What failed

| Tried | Result |
|---|---|
| Leave a path's own queue out of its load on the window | Four times the drops, and 94.3% for 98.3 in the split |
| No pace at the source | 94.6% for 98.3 |
| The oldest upload first at the source | Nothing, as before |
| Ask twice for every chunk that is lost near the end | The worst of the 29 |
| Steer by the shortest queue alone, and aim at longer ones | About a point, but fresh homes then lose 13% at their uplink, and TCP gets under 40% |
| Let an old get's path grow whatever the queue | Nothing, though a real trace showed such a path stuck at 60 datagrams for two seconds while younger gets filled the window |
| One lab a campus, as a bound on what labs would gain by agreeing on turns | Worse than two, with this window. So no such protocol was built |
| Have readers wait for a home that carries 4 Mbit/s, and not only 16 | A home on a slow port then keeps them (`TestAHomeThatHasFetchedTooSlowlyFetchesNoMoreForAWhile`) |
| Hold spare copies back after any one sample of a queue | On a starved machine fourth copies were late, a fifth more gets had to cross, and the run collapsed (inferred) |

## Beside 51aabf68, on real processes

Measured in turn on a quiet machine, on eight cores each. Each cell is the share of the gets with a copy in reach that were in time, before the fault and during it. Three of 51aabf68's splits overloaded their cores.
The candidate was this work before its last changes: the shares of a slow port, the due and the cut of a new node, the source's draining, a new get's aim (20 ms then, and 25 now), the source's batches, and a lab's own gets asking two holders where they then asked four.

| Workload | 51aabf68 | Now | Target |
|---|---|---|---|
| `campus-lost-at-peak`, three runs | 83.2; 84.1. 84.0; 88.1. 87.5; 87.2 | 98.6; 99.9. 99.5; 99.8. 99.7; 98.5 | met in one |
| `split-at-peak`, three runs | 83.5; 26.3. 86.0; 38.7. 88.6; 49.1 | 99.9; 98.9. 99.5; 99.7. 99.4; 97.5 | met in one |
| Ten campuses of 90 Mbit/s, 1% loss, one is lost | 85.6; 84.1 | 99.9; 100 | met |
| 30 Mbit/s, 500 KB, 5 to 30 ms, one is lost | 91.5; 91.2 | 100; 100 | met |
| 40 Mbit/s, 1 MB, a split | 81.2; 44.9 | 98.2; 98.9 | missed |
| Four labs a campus, buffers of 200 ms, a split | 78.0; 27.3 | 96.6; 99.0 | missed |
| Twelve campuses of 50 Mbit/s, 1 MB, buffers of 20 ms, a split | 82.3; 43.3 | 99.95; 93.6 | missed |
| Six campuses of 60 Mbit/s, uneven sizes, 20 to 100 ms, one is lost | 80.5; 92.2 | 91.8; 97.1 | missed |

The program as it landed, but for the wait in a source, was run once more, on six cores of a busy machine. `split-at-peak` had 99.4% in time before the split, and 98.3% during it.
In a calm at 1% loss (40 nodes, side by side, one run) first reads had a median of 141 ms against 51aabf68's 143, a p90 of 409 against 382, and a p99 of 756 against 730.

**So the target of 99% with margin is missed.** Runs of one workload differ because each has new identities, and so another placement. In a traced split one campus had to take in 68 Mbit/s of 80. The variants' floors were not reckoned, and their misses are not traced.
What is left is order: nodes share an uplink nearly alike, whose floor is 99.5%, and do not serve its oldest get first. A get with one holder in reach suffers most.

## A blob at risk on a slow port

A lab whose port is slower than it thinks gave a blob at risk 4 to 13% of it, where 50 to 80% are due, on half of all seeds (simulated). The classes have their shares only while the asks wait in the source, and the reader of a copy gives way to a queue of 10 ms.
Forty clients had all begun in a full buffer, so they reported no queue, and the source never drained it. Once it did, their reports were still short, and its queue settled at 12 ms.

So while a blob at risk is owed its share, the source drains on loss alone, and aims at a third of its usual queue. The first by itself raised the worst share to 0.19, but missed on 13 seeds of 18. Both together miss on one of 24, by 0.31 for 0.32.

## Wake-ups

A get at 100 Mbit/s woke its nodes for the reader's timer, the socket's nap and the source's batches, each by itself. The reader now ticks when the socket has been read, and says how long that may then rest: 6 ms, or 2 where others or a player wait, or a buffer has overflowed.
We also had a wired source's only upload send that much at once. With both, and rests of 5 ms, the count fell from 613 to 336, and the get took 186 ms for 184 (measured once).
But such batches overflowed shallow buffers, left TCP under 40% of a link, and made gets from waiting disks late (simulated), so they were taken out again.
With rests of 6 ms alone it is 302, and the get takes 187 ms (measured once).

## Tests that depend on their seed

`TestAChainOfFreshLaptopsAddsLittleToAFetch` misses its 309 ms on no seed of 40 at 51aabf68, on 4 with the one window, and on 6 now, its own by a millisecond. It is rated against the 4. So that is a small loss beside 51aabf68, and is not traced.

These pass on their own seeds, miss on others, and **have no rate yet,** for none was measured at 51aabf68. The counts are of twelve other seeds. A blank was not measured.

| Test | Before this work | After |
|---|---|---|
| `TestGetsAreInTimeWhileLastCopiesFillTheirTrunk` | 1 | 6, while asks could wait 120 ms in a source. With 40 ms, 1 of 9 |
| `TestOnlyItsOwnLinkLowersALabsCapacity` | 0 | 4, not traced |
| `TestACubicDownloadKeepsAFairShare`, beside eight gets of 2 MiB | 2 | 3, at worst with 26% for TCP |
| `TestNoHomeOfABellIsLeftFarBehind` | 8 | 3 |
| `TestASlowedLabsOwnGetDoesNotWaitBehindWhatItRelays` | 0 | 2, by 6% at most |
| `TestAFreshKeeperFindsOutWhatItsLinkCanRepair` | 0 | 1, with one body a second. Repair probably took its own queue for a busy hour |
| `TestHeavyLossWithNoQueueDoesNotHoldAllTransfersToACrawl` | 0 | 1, with 6 s for 1 |
| `TestALongDownloadGoesOnWhenItsRouteBecomesLonger` | 0 | 1, by 2 ms |
| `TestElevenFreshHomesLoseUnderATenthAtTheirTrunk`, and its twin in `TestHomesBehindOneTrunkFillItAndLoseLittle` | 1 | 1 |
| `TestABlobAtRiskHasItsShareOfALinkHoweverManyClientsFillIt` | | 2, with 0.52 for 0.55 |
| `TestABurstOfGetsOnASlowLinkIsServedInTurn`, `TestSourcesThatWaitForTheirDisksLeaveTheLinkToThoseThatAreSending` | | 1 each |

[Turns at the uplink](turns-at-the-uplink.md) go on from here, and [these tests](checks-and-rests.md#tests-that-missed-on-other-seeds) have since been mended or rated.

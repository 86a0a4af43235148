# Benchmarks

Everything is measured on real processes unless it says *simulated*. Each result names the code that it ran on.
The newest come first. The last release is **v0.2.0** (a816f19), whose code is that of 2298640. The older results lead up to it, and
compare it with **v0.1.0** (8081ce5), the first commit that did the main job.

## The latest runs

They are single runs, unless it says otherwise.

**What the fixes since 7103b56 cost a read.** In turn on one idle machine, three times each, first reads' p99 in `afternoon` was 696 ms at 7103b56 and 698 at d15aa79c. The median was 125 at both, and a put's 460 and 436 ([figures](what-the-fixes-cost-a-read.md)).

**The check of the promises** plays 43 scenarios on real processes, and judges every request and answer against 79 promises, of which its record covers 68. In no run were bytes wrong, or a blob lost unless faults took three of its copies.
From a62d44f on, the only false 404s were those of [two live sides](../bugs/two-situations.md). Most broken promises are of time, upkeep and surplus copies.

| Commit | Held | Broken | |
|---|---|---|---|
| 7103b56 | 59 | 9 | |
| [Eight commits](check-seed-101.md), 84fb8c5 to e90d9f7 | 59 | 9 | The first had false 404s. |
| [bac5b18](check-seed-102.md) | 50 | 18 | The machine was overloaded. Four false 404s just after a heal. |
| [a62d44f](check-seed-201.md) | 61 | 7 | |
| [d325805](check-seed-202.md) | 41 | 22 | The processors were starved, and nine scenarios did not finish. |
| [146db3c](check-seed-203.md) | 58 | 10 | The first scenarios were starved. |
| [5c20fcf](check-seed-204.md) | 43 | 25 | The host withheld over half of the processors all through, and two scenarios did not finish. |
| [3ff78fa6](check-seed-205.md) | 64 | 4 | Five copies, gets on busy hosts, and two of upkeep. |
| [9c462fe](check-seed-206.md) | 63 | 5 | The same four, and the gets that are served in a flood. Up to here, the check's cuts let TCP pass. |
| [26fb777](check-seed-207.md) | 52 | 16 | The machine was overloaded. |
| [7398cb9](check-seed-209.md) | 58 | 10 | Short of processors, `lab-restart` collapsed. |

**The consortium's cases** all hold, in their 94 forms, on one seed at 203194df and on another at 3ff78fa6. At 203194df the acceptance workloads `faults` and `ring` pass, with 99.12% of gets in time and 3,741 B/s at most.

**1,000 real processes** on one machine, at 7103b56, kept the promises of the lab's `consortium` but for upkeep, in six phases. That reached 15,754 B/s as a campus returned, and 19,535 at a `--join` address in the boot.

**Later storms** (simulated). Sweeps of fresh seeds found [a retired list that came back](../bugs/a-retired-list-came-back.md), [heirs that nobody asked](../bugs/heirs-that-nobody-asked.md),
[a vouch that was undone](../bugs/a-vouch-and-then-a-write-off.md) and [a rollback that was not witnessed](../bugs/a-rollback-to-a-longer-log.md). Those are mended.
Of 200 fresh seeds at fd24197a and 203194df, one had [a drain that did not end](../bugs/h8-drain-never-ends.md), which is mended too.

| Fresh seeds | Commit | Failed | False 404s excused: old disks; two live sides | Blobs of which faults destroyed three copies | Calms that needed an order |
|---|---|---|---|---|---|
| 9,675, from 12,000,001 | 9c462fe | 4 | 1,250 in 95 seeds; 87 in 8 | 356,676 in 2,081 seeds | 3,799 |
| 2,425, from 18,000,001 | 2cec6d6 | 0 | 503 in 24 seeds; 3 in 1 | 99,155 in 540 seeds | 918 |

[A blob that was left with one copy](../bugs/emptied-partners-wait-in-line.md) led to a fix in 7398cb9. The other three are open: [a write-off that missed two keepers](../bugs/a-list-that-only-a-laptop-knows.md),
[a doubt that was reported too long](../bugs/a-doubt-that-is-reported-too-long.md), and [a fault of the judge](../bugs/the-last-vouch-demands-too-much.md).
Of 1,600 at 7398cb9, [two ended without their 404s](../bugs/two-storms-without-404s.md).

**Storms with gaps** (simulated, bac5b18). Of seeds 2,000,001 to 2,000,800, which had never been run, one broke a promise: in [2000666](../bugs/a-vouch-as-a-cut-heals.md) a vouch left its gap. Seeds 1 to 300 pass.
Those 800 excused 193 false 404s from old disks that nobody witnessed, in 9 seeds, and none from two live sides. Faults destroyed three copies or more of 16,800 blobs, in 187 seeds, and 335 calms needed the operator's order.

**Storms** (simulated, 0383bae). **All of seeds 1 to 20,000 pass.** The faults that earlier sweeps of those same seeds had found were mended first, so fresh seeds will still find a few: the sweep before had nine failures, five of them the nodes' and four the judge's.

| Excused | Answers or blobs | In so many seeds |
|---|---|---|
| False 404s, by excuse 1: a write-off | 17,068 | 1,273 |
| By excuse 2: old disks on two campuses | 1,334 | 117 |
| By excuse 3: the one campus that confirmed is rolled back | 8,711 | 369 |
| **False 404s that the contract does not excuse,** and [no rule can avoid](../../docs/testing.md#what-is-excused) | 30 | 8 |
| Blobs of which faults destroyed three copies or more | 620,371 | 3,599 |
| Calms that needed the operator's order | | 7,615 |

The work on overload and upkeep came after that commit, and plays every seed anew. It has had no full sweep. Of some 9,000 seeds at several of its commits, six failed. Four were traced: two left blobs short of copies and one gave a false 404 after every disk was emptied, and those are mended. The fourth was the judge's.
Two failed at baed1c4. In 4448 a blob stayed short of copies on an island. 4387 is a false 404 with four of one campus's six keepers cloned: by reading that is excuse 3, but the judge does not agree. Seeds 1 to 300 pass at 841ec95.
Both were [faults of the judge](../bugs/t2-t3-the-judge.md). These figures are from before gaps, and the numbered excuses are gone: only [two situations](../../docs/testing.md#what-is-excused) are left.

**The consortium's cases,** at 74799ca on eight-core VMs: 46 of 50 runs held. `campus-power-cut` on one or two campuses waits for the write-off, as it may. **`a-term-of-power-cuts` lost a blob on two seeds of three.**
[The cause](../decisions/amplifiers.md#repair) was mended in 998b947. There the nine cases of loss and outage hold on the same three seeds, and at 841ec95 so do twelve runs of the others.

**Acceptance,** at 74799ca on eight-core VMs, which overloaded the test's harness in some phases. `faults` passes with every get in time, `no-labs` with 99.59%, and `patch-night` with 97.8% as the labs started.
`shocks` passes, with 4,405 B/s on the busiest node. `ring` and `term-start` were not run.

**A get's tail is unchanged.** First reads' p99 in `afternoon`, at 0.3 of its length and in turn on one idle 32-core machine: 686, 702 and 681 ms at bbfabd2, and 698, 699 and 695 at 74799ca. The median went from 123 to 125.

**`BenchmarkLargeCatalogue`,** at 841ec95 with 500,000 blobs, meets its lines for repair (16.2 s), catching up (6.4 s) and gets (none of 52,854 missed). It fails on maintenance, with 8,802 B/s as the keepers quadruple.

**Upkeep among 2,400 whole nodes** (simulated, the trial `shocks`, one seed) **still passes the limit.** This is any node's worst minute, in B/s:

| | Cold start | Restart just after it | Crowd | Fifth lost | Its return | Split | Heal | Every lab restarts |
|---|---|---|---|---|---|---|---|---|
| bbfabd2 | 66,925 | 109,624 | 21,012 | 8,212 | 7,128 | 22,783 | 42,648 | 28,552 |
| 74799ca | 19,357 | 36,805 | 7,805 | 7,467 | 7,196 | 8,766 | 12,466 | 13,110 |

No more than 1,000 real processes have been run since [what multiplied the work](../decisions/amplifiers.md) in the next section was removed.

**An independent check** played twelve scenarios on real processes at 841ec95, with 25,668 acknowledged puts. No bytes were wrong and no 404 was false. Ten held every verdict. One took 11,781 B/s in a cold start.
In the other, whose margin was 2, absent keys were still in doubt after 92 s, and machines did not get their votes back. At 998b947 a further scenario froze nodes for 93% of the time: 24% of gets succeeded, and 46 blobs stayed at one copy for over 20 s.

## After a failure

These are earlier, and of the first form of the request layer, the ceiling and the ring by gossip alone. They are single runs, and nothing here was timed in turn with older code.

**6,000 real processes** on 20 eight-core VMs, 43% busy in the calm, at c6c247b: the lab's `consortium`. No bytes were wrong, no 404 was false, and all
216,420 blobs were read back. **The run fails** on everything in bold.

| Phase | Gets in reach, in time | p99, ms | Puts taken | Datagrams, times the calm's | Upkeep in B/s: mean, and worst minute |
|---|---|---|---|---|---|
| Churn | 99.98% | 162 | 99.97% | 1.2 | 1,177; **8,764** |
| Calm | 100% | 125 | 100% | 1.0 | 1,069; 4,197 |
| A crowd | 100% | 115 | 100% | 1.1 | 1,052; **6,524** |
| A campus lost | 99.99% | 177 | 100% | 1.4 | 1,408; **14,969** |
| It returns | 99.82% | 324 | 99.76% | 1.4 | 1,400; **12,601** |
| A split | **97.9%** | over 2 s | 97.1% | **5.0** | 2,284; **38,974** |
| Healed | 99.80% | 297 | 99.57% | **2.02** | 2,208; **44,072** |
| Every lab restarts | **89.9%** | over 2 s | 71.8% | **6.0** | 3,017; **281,555** |
| From 30 to 90 s after | **87.4%** | over 2 s | **74.6%** | **6.1** | 4,207; **293,748** |
| The next 210 s | 99.61% | 420 | 99.37% | **3.9** | 1,963; **173,362** |
| Five minutes after, when all 404s are back | 100% | 105 | 100% | 1.2 | 1,266; **18,845** |

Fifteen answers came later than the contract allows, and the ring did not stay right after the restart. Of all gets in the split, in reach or not, 93.3% were in time.
At be7d431, on other VMs, that was 88.9%, with 5.7 times the datagrams and 55,932 B/s. So a split is little cheaper than it was.

**Overload.** `twice` with 600 processes on four eight-core VMs. The gets' ramp has [changed since](../decisions/shedding.md), to 50 to 250 ms, which has only been simulated.

| Ramp, ms | Offered, times the best | Served, of the best | Late answers |
|---|---|---|---|
| 80 to 200 | 1.7; 2.1; 4.4 | 100%; 100%; 65% | 0; 0; 6 |
| 40 to 120 | 2.0; 2.2 | 81%; 100% | 0; 0 |
| 50 to 280 | 2.1; 2.3 | 97%; 99% | 3; 0 |

Every one had all its gets in time once the ten seconds of grace were over. **`flood` fails,** with 1,600 processes on the same VMs. In three runs the processors stayed full to the end, with 68 to 74% of gets in time
and under 8% of puts taken. At be7d431 it fails too, but ends with 96% and 91%, so this is a step back. Most of the bytes were of clients' calls, and not of upkeep or repair: probably the quorum reads for blobs that had been refused.
[The causes](../decisions/amplifiers.md) have been removed since, and `flood` passes with 400 processes on four cores. It has not been run again at 1,600.

**The overlay at 60,000 nodes** (simulated, c6c247b, one to three seeds of each scenario). There is one ring within 9 rounds, or 15 for the twice-wound one. Under churn 99.98% of lookups
are right, in 4.65 hops and with a p99 of 248 ms, a node takes 1,300 B/s, and a newcomer is ready within 2 s. A keeper's worst minute passes the limit in a cold start (5,229 to 5,435 B/s), a twice-wound ring
(5,290 to 5,564) and one of two one-way cuts (5,022). After a split into 40, the keepers' views took over 40 rounds. 600,000 were not run.
[Since then](../decisions/meetings.md), on one seed each, there is one ring after 4 rounds and the keepers' views are right after 6 to 11. But the limit is still missed: a cold start takes **5,509 B/s**, and a one-way cut **6,723**.
At 3,000 nodes the keepers' views are right 3.5 rounds after a split into 40.
When 6,000 start at once from each other's addresses (`first-start`), the first few take 6,764 B/s.

**Whole nodes at 6,000** (simulated, dc80130, one seed). In a cold start one keeper's reports took 1 MB/s for a minute, and the ring took over 20 rounds. A crowd through three addresses took 14,411 B/s.
A 404 takes 220 datagrams and 36 ms of processor time, which is no less than at v0.2.0. The other trials did not finish at that size.
With 300 nodes on hosts that are 70% busy, 97 to 99.9% of gets are in time when a fifth is lost, 84 to 90% when it returns, 77 to 84% in a split and 48 to 57% as that heals (four seeds).

## The second design of storage

All at fc0aa97, unless another commit is named. Everything after this section is of v0.2.0 or earlier, unless it says otherwise.

**A get's tail is unchanged.** First reads' p99 in `afternoon`, at a fifth of its length, in turn on one idle 32-core machine: 687 and 689 ms at v0.2.0, whose third run
was invalid, and 689, 690 and 689 at aa1ea07. At this size every node knows the keepers. Simulated at a larger one, a first contact's extra round trip adds 13 ms to the median.

**Maintenance is higher.** The busiest node of the quiet fleet took 2,187 to 2,975 B/s in those runs, against 1,653 to 1,833. In `shocks` an early build took 28,061 B/s as a
split healed, where v0.2.0 took 16,551, and both fail it.

**Acceptance,** one run each. `faults` and `no-labs` pass with every get in time, and p99 at 741 and 739 ms. `patch-night` passes, though only 81.8% of gets were in time as the
labs started, with the test's harness overloaded; at 590a347 it was 98.6%. The other full-size workloads were not run. The consortium's 16 cases pass on three seeds each.

**`BenchmarkLargeCatalogue` fails.** With 500,000 blobs, repair made three copies in 15 s. But 15 of 11,776 gets missed 2 s as two keepers were replaced, and 102 of 17,625 as
the keepers quadrupled, when maintenance reached 21,225 B/s. That is one run, whose first half shared the machine. At 5838980 the quadrupling missed none, at 7,851 B/s; the cause
of the difference is not known. When two keepers died, honest members were logged as misbehaving ("it names too many holders that nobody knows"). Do not revoke on that line alone.

**Power cuts.** 12 VMs lost power 41 times under load, and each time dropped unsynced writes. All 9,521 acknowledged blobs were read back, and none ever got 404.

**An independent check** played 23 events on real processes, once each. No bytes were wrong.

| Events | |
|---|---|
| 4 | Held every promise. |
| 1 | **False 404s:** a cut-off campus took puts, and was rolled back ([N4](../../docs/promises.md#what-cannot-be-promised)). |
| 3 | Puts were refused until a write-off: twice in a network of one campus after a power cut, and once after every lab was restored. |
| 1 | One write-off did not end the doubt, after campuses were restored in turn. |
| 15 | Maintenance passed 5,000 B/s, up to 36,494. The last event is among these. |

**Storms** (simulated): 30 of 19,978 seeds broke a promise, 13 of them with a false 404. [The journal](../decisions/storms-second.md#the-last-sweep) lists them, and what was excused.

## The main job

The consortium's acceptance test, which is not part of this repository: 120 nodes behind an emulated network of 8 campuses, with round trips
of 10 to 60 ms and 100 Mbit/s for a laptop. Blobs average 2 MB, each node makes half a get a second, and 4% leave each minute. Each run had an
eight-core VM to itself. The test's router was overloaded while the blobs were first put, and in none of the phases below.

*First reads* are gets at a node that never had the blob. The *floor* is one round trip to another campus and the bytes' time on the link.
Times are p50 / p99 in ms, the worst of three runs, and "now" is 99476b3.

| Workload | Floor | Now | Gets in 2 s | Puts, p99 | Bytes sent per byte | v0.1.0 | libtorrent 2.0, one run |
|---|---|---|---|---|---|---|---|
| `afternoon`: 0.1% loss | 122 / 604 | **126 / 699** | 100% | 1,177 | 0.82 | 239 / 1,830 | 287 / 1,060 |
| `lossy`: 1% loss | 123 / 606 | **132 / 702** | 100% | 1,387 | 0.84 | 538 / 10,430 | 416 / 3,754 |
| `behind-nat`: 60% of laptops are guests | 99 / 615 | **128 / 716** | 100% | 1,207 | 0.94 | could not put | could not put |
| `no-labs`: nobody stays or returns | 169 / 659 | **175 / 754** | 100% | 2,039 | 0.81 | all gets: 210 / 1,820, one run | 364 / 1,352 |
| The 30 s after a tenth of all nodes crash | 122 / 607 | **153 / 735** | 100% | 4,009 | | | |

The floor is of all gets, which are a different mix of sizes. Under one byte per byte is the caches' doing. In the last row the worst run's router was
overloaded; the others had puts at 1,109 and 2,088. v0.1.0 ran on the same VMs, each just after the new code. libtorrent ran on VMs of the same kind.

v0.1.0's own first `afternoon`: 99.43% of gets in 2 s, first reads 239 / 1,812, puts' p99 3,901. It failed on upkeep, at 7,808 B/s on one node.

**Since then** the node has changed for safety and for scale, and the tail has not. In turn on one 32-core machine, three times each, first reads' p99 in `afternoon` at half length was 694, 689 and 687 at 99476b3,
and 694, 696 and 683 at ce61e6a. In `no-labs` it was 753, 747 and, on an overloaded router, 953; against 741, 761 and 754. Nodes use a third less processor time, and a put's median is 30 ms longer, which we did not trace.

**At f5fa135 all eight of the test's workloads pass**, once each. All gets' p99 was 651 ms in `afternoon`, 658 in `lossy`, 666 in `behind-nat` and 726 in `no-labs`. For `term-start` the laptops' folders were in memory, for want of disk.
One commit earlier `ring` had [failed on upkeep](scale.md#60000-again), `no-labs` had a p99 of 1,669 ms behind an overloaded router, and `term-start` was invalid on a starved machine.

**At 259f26b all eight pass again at full size,** `faults` with three seeds, several at a time on one 32-core machine. First reads took 122 / 696 in `afternoon`, 131 / 701 in `lossy`, 128 / 719 in `behind-nat`
and 184 / 788 in `no-labs`; those four had their folders in memory. On disks, and in turn with f5fa135, the commits just before it gave:

| First reads' p99 | f5fa135 | Since | |
|---|---|---|---|
| `afternoon` | 701, 699, 700 | 700, 700, 697 | 3efb508 |
| `lossy` | 705, 703, 704 | 703, 703, 702 | 3efb508 |
| `term-start`'s crowd | 697, 699, 698 | 699, 700, 724 | bce5b89; the last behind an overloaded router |

**At 2298640 all eight pass at full size and on disks,** `faults` with three seeds. They shared one 32-core machine with each other and with the independent check, and the test's router was overloaded in the measured phases of five.
That shows in the tail: first reads took 139 / 745 in `afternoon`, 136 / 724 in `behind-nat`, **175 / 1,803** in `lossy` and **196 / 1,650** in `no-labs`, with 99.2% and 99.3% of the last two in time.
Run again one at a time, while the host withheld a quarter of the machine and the router was still overloaded, `afternoon` took 168 / 821 and `no-labs` 222 / 909. On a machine that ran nothing else, in turn with the code of a day before:

| First reads' p99 | 5d4b6d7 | 2298640 | |
|---|---|---|---|
| `afternoon`, half length | 697, 695, 683 | 696, 696, 706 | the last behind an overloaded router |
| `lossy`, 0.4 of its length | 702, 699, 697 | 700, 701, 702 | |
| `no-labs`, a fifth of its length | 754, 760, 777 | 747, 766, 771 | |

At 3efb508, while a host withheld over half of the machine's time, `afternoon`, `lossy`, `faults` and `ring` were **invalid**: 54% of `lossy`'s gets were in time, and 83% in the worst phase of `faults`. No answer was wrong.

**Old and new in turn**, three times each on one 32-core machine, with `afternoon` and `term-start` side by side at 0.6 of their length. New here is f7f4fd4.

| First reads, p99 | v0.1.0 | f7f4fd4 |
|---|---|---|
| `afternoon` | 1,786, 1,866, 1,862 | 698, 695, 689 |
| `term-start`'s crowd: half of the gets are for five fresh blobs | 1,403, 1,542, 1,674 | 698, 699, 699 |

So hot blobs cost first reads nothing, and all gets' p99 is lower with them (577 against 648). In one full run of `term-start` now, the crowd's first reads
took 121 / 699, and the larger side of the cut had every get in time. libtorrent's crowd took 255 / 1,031, at 0.7 of the length. In `faults`' first phase it took 311 / 1,085, at 0.3 of the length,
against 138 / 743 for Driftwood at full length.

**Where the copies are.** At the end of a shortened `afternoon` all 4,630 were on the always-on nodes, and none on a laptop. In its two minutes of churn, repair moved 292 MB.
That is the fourth copies of the 150 or so blobs that were put meanwhile, so the laptops' coming and going caused none that we could measure.

**What survives at size.** At 120 nodes every node knows all 24 keepers, and skips the lookup. That gain fades: a get takes 0.7 hops here, 2.5 at 6,000 nodes
and 5.1 at 60,000, counting those served from the cache as none. The rest does not depend on size. No connection is kept to any holder, a first contact
cost no extra round trip in v0.2.0 ([now one](../decisions/secret-keys.md)), and what a node remembers is the rate of its own link.

## On many machines

[`driftwood-lab`](../../docs/testing.md#the-lab) on VMs in five sites, 10 to 60 ms apart, with 0.1% loss, 1,500-byte packets and no cap on a node's link. 10% of the nodes are always on, and 4%
leave each minute for five minutes. Traffic between VMs crosses tunnels that use their cores, and their processors differ. Waits are rounded up, by 9% at most.
**No run gave wrong bytes or a false 404.** [The journal](scale.md) tells what gave way.

| Nodes, VMs | Code | Gets a second | In 2 s | p50 / p99 / p99.9 ms | Lookup hops | Upkeep B/s: mean, busiest | CPU | Read back at the end |
|---|---|---|---|---|---|---|---|---|
| 100, one on each one-core VM, no churn | eab5184 | 50 of 2 MB | 100% | 16 / 177 / 273 | 1.75 | 1,465; 1,885 | 5% | all 210 |
| 1,000 on 50 four-core | eab5184 | 500 of 2 MB | 100% | 34 / 193 / 354 | 2.80 | 1,315; 2,134 | 16% | all 2,100 |
| 6,000 on 19 six-core | 9ea38bb | 3,000 | 100% | 22 / 136 / 273 | 3.49 | 1,412; 2,571 | 30% | all 206,652 |
| 60,000 on 190 six-core | 99476b3 | 30,000 | **40.7%** | 2,594 / miss / miss | 4.57 | 4,181; **136,882** | **94%** | not tried |
| The same, after a lighter fill | 99476b3 | 12,000 | 100% | 63 / 162 / 420 | 4.35 | 1,588; **5,693** | 34% | 95,926; a fifth were not asked for |
| The first of those again | d229cb5 | 30,000 | **94.0%** | 81 / miss / miss | 4.38 | 1,929; **15,104** | 61% | all 1,871,088 |

From 6,000 up, blobs are about 1 kB, and one in a thousand is 2 MB. Under churn those took 210 / 459 / 545 ms at 6,000 nodes; in the last run 85.7% were in time.
The simulator predicted 3.53 hops at 6,000 and 4.39 at 60,000, and 1,396 and 1,541 B/s for the overlay alone, with ten times the loss.

**The run at 6,000 held every verdict. The last run at 60,000 failed, and 99% in time under churn at 30,000 gets a second is not shown.** A bug in the network's first minute
left a third of the ring unable to take puts. Their retries overloaded the VMs, and **we stepped in with two write-off orders**, at 336 and 450 s. The gets began at 360 s:
99% of the misses under churn came in their first 75 s. The fix (55fa771, f5fa135) has been simulated, but not run at this size.

| Under load, in turn | 6,000: gets in 2 s | Rounds to one ring | Upkeep: mean, busiest | 60,000: gets in 2 s; p50 / p99 / p99.9 | Rounds | Upkeep | CPU |
|---|---|---|---|---|---|---|---|
| The churn stops | 100% | 1.5 | 1,317; 2,419 | 100%; 63 / 162 / 229 | 1.9 | 1,411; 4,407 | 52% |
| 13% join in a minute, through three | 100% | 2.5 | 1,385; 2,575 | 100%; 63 / 162 / 250 | 2.5 | 1,535; **20,870** | 53% |
| A site of a fifth drops | 99.999% | 4.5 | 1,656; **6,078** | 89.4% | 32.5 | 2,817; **13,560** | 63% |
| It comes back, all at once | 99.91% | 4.0 | 1,711; **7,569** | 76.4% | **over 28** | 3,468; **68,762** | 88% |
| A split of 90 s | 95.5% | 8.3, on each side | 2,038; **14,444** | 73.7% | **over 43** | 3,024; **25,374** | 92% |
| The 100 s after its heal | 99.99% | 1.8 | 1,632; **7,951** | 94.0% | 21.0 | 2,395; **65,993** | 65% |

The busiest nodes in the crowd at 60,000 are the three that it joined through. From the site's loss on, the VMs that still ran were overloaded, and the one core that
carries a VM's traffic was near its limit. 133 of 68,004 successors were wrong when the split began, and 83 when it ended. 11,653 of the run's 25 million answers took over 11 s. The fleet came back by itself after the heal.
An earlier run at 6,000 (eab5184) had collapsed for good at the split: [overload.md](../decisions/overload.md).

**2,000 processes on one machine** (`driftwood-lab run churn`) **failed** twice for want of processor time, with no wrong answer or loss. On eight cores 10.7% of gets were in time, and it passed
at a fifth of the load. On 32 cores, of which the host withheld about two fifths, 79.4% were (55fa771).

![Waits of 1,000 nodes under churn](waits-1000.svg)
![Waits of 6,000 nodes through churn, a crowd, a lost site and a split](waits-6000.svg)
![Waits of 60,000 nodes at 30,000 gets a second](waits-60000.svg)

    driftwood-lab run afternoon --hosts ... --host N --start UNIX-TIME --authority DIR --data DIR --out DIR
    driftwood-lab run consortium --nodes 6000 ...        # the split is made from outside
    driftwood-lab run consortium-60000 ... --nice --node-env GOMAXPROCS=1 --node-arg=--cache-size=16MiB

**Power cuts** (`driftwood-lab run machines`: at f5fa135, 48 keepers on 12 one-core VMs, 24 puts and 96 gets a second). Half lose power, then the other half, then all; a third are paused;
the network is split; and as it heals two machines are destroyed, and later written off. All 10,009 blobs acknowledged before the read-back began were read, among them 44 whose three holders
all lost power within 2 s of the acknowledgement. An earlier run also lost nothing, but left half of the absent keys at 503, which was [a bug](../bugs/bugs.md).

![Waits through power cuts, a pause, a split and lost machines](waits-machines.svg)

## Whole nodes under faults

**Simulated**, storm seeds 1 to 10,000, with some 390,000 acknowledged puts and 2.7 million gets. At 2298640 none broke a promise. Every change to the node deals the seeds anew, and the sweeps at f5fa135, 259f26b, 9a40d28 and da73141
each had one to three failures, which were [traced](../decisions/storm.md#three-seeds-that-we-had-explained-and-not-traced) and [fixed](../decisions/full-stores.md), or in two cases [laid to the judge](final-check.md#tests-that-were-changed). So more seeds would probably find more.
The storms also meet [what cannot be promised](../../docs/promises.md#what-cannot-be-promised): in 1,116 seeds every copy of a blob was
destroyed before repair could run, and a 404 was false after a write-off in 328, after old or copied disks in 24, and after a second founding in 50.

With a tenth of 1,000 members hostile, in three seeds at 55fa771, there was no wrong answer and every get succeeded, 99.58% or more within 2 s. 96 to 98% of puts were taken, and 44 to 69% of absent keys got 404. One seed at 259f26b gave 99.81%, 97% and 75%.

## The busiest node's maintenance

**Simulated**, with whole nodes, at 3196321: the worst minute of any of 1,200 nodes in B/s, overlay and storage together. A tenth are always on, with 7,200 names each.
The runs above that are of an earlier commit lack these changes. [The journal](../decisions/upkeep.md) has the steps.

| Three runs each | 4% churn | 13% join in a minute | A fifth is lost | A split | Its heal |
|---|---|---|---|---|---|
| Before | 3,914 to 4,385 | **10,424 to 11,183** | **10,905 to 14,433** | **46,115 to 84,199** | **16,769 to 25,191** |
| After | 3,418 to 3,822 | 4,660 to **5,273** | **5,892 to 7,745** | **10,276 to 13,460** | **6,812 to 8,168** |

    driftwood-sim trial consortium --nodes 1200 --always-on 10 --blobs 36000 --seed 1

Under churn alone (`trial upkeep`), the worst of 50,000 node-minutes took 2,540; with no always-on machines, 4,373.

## Full stores

**Half a million blobs** and 1.6 million key records, on 12 real processes with their disks in memory (5838980). After two keepers die, every blob has three
copies in 13 s. A replacement has all the records in 3 s. No get is missed while the keepers quadruple, but that minute's maintenance is **7,851 B/s**.
[The journal](../decisions/large-catalogue.md) has a harsher fleet, and the worse runs.

    TMPDIR=/dev/shm go test -run - -bench LargeCatalogue -benchtime 1x -timeout 30m -v ./internal/node

**A full lab machine in the first design**, at 17823b1: 24 always-on processes, each with 3 million names and on average 500,000 copies of a few bytes. One is killed, and an empty one joins. The machine was
overloaded by other work (load 120 to 240 on 32 cores), which spoils the times. An earlier run, at c1f94c6, had a load of 50 to 70.

| | Goal | Measured | The earlier run |
|---|---|---|---|
| Ready after a restart | 10 s | **20.2 s** | **11.6 s** |
| Peak memory, with 500,000 copies | 300 MB | 258 MB; 315 with 962,000 | 264; up to 345 with 750,000 |
| Median first get, put and 404 in ms: empty | | 2.2, 27, 15 | 4.0, 39, 27 |
| The same, full | as when empty | **6.7**, 31, **25** | **7.9**, 25, 20 |
| The same, five minutes after the replacement | | 28, 156, 75 | 5.4, 34, 25 |
| Maintenance at rest, the busiest | 5,000 B/s | 1,714 | 1,654 |
| After the replacement, the worst minute of any survivor | 5,000 B/s | 3,527 | 3,554 |
| The replacement's own | 5,000 B/s | 3,589 | not read |
| All messages but bodies, worst minute: a survivor; the replacement | | **224,000; 61,000** | **300,000** |

**On an idle eight-core VM** (80c4551) the goals held: a node with 533,229 copies was ready 7.3 s after a restart, and peaked at 270 MB. Its median first get, put and 404 took 0.9, 3.6 and 2.6 ms,
against 1.2, 7.8 and 4.6 when empty. After the replacement, the minutes that we read had at most 3,481 B/s on a survivor and 3,670 on the newcomer; with the messages that arrange repairs, 847,000.

The replacement once took 46,570 B/s. It now learns some 55 to 65 names a second, so **it needs 13 to 16 hours** for all of them. It has no seat in an arc until it has that arc's names.

The last row is what arranges repairs: about 1.2 KB for each copy, to count its holders and ask for it. The node books that to the repair, and not to maintenance. It is 0.06% of a 2 MB blob,
but **if only the bodies are exempt, a node that is repairing is far over the budget.**

**Under churn** (simulated, whole nodes, worst of three seeds): 400 nodes, of which 40 keepers have the consortium's 133,000 copies of 2 MB and 800,000 names each. 4% of the fleet is replaced a minute.

    driftwood-sim trial full-stores --nodes 400 --always-on 10 --blobs 1330000 --seed 1      # 5 GB

| Five minutes each, B/s | Mean | Busiest minute | With the messages that arrange repairs |
|---|---|---|---|
| Laptops come and go | 1,283 | 3,766 | 3,774 |
| A lab machine is away for half of it | 1,319 | 3,834 | **73,184** |
| One is replaced | 1,344 | 4,290 | **74,936** |
| Clients put and get meanwhile; every call worked | 1,332 | 4,649 | |

A keeper's storage deals only with its 24 windows, whatever the fleet's size. But storage and overlay have **not been run together at 600,000 nodes**, nor with full stores above 400.

**Days at 60,000 nodes** (simulated, with the shipped placement): nothing of 400 TB was lost through nights, a crowd, or a campus lost for an hour or for good.
Repair moved 34 TB a day, and 126 with the campus destroyed; v0.2.0 moved 155 and 212. [capacity.md](../../docs/capacity.md) has the tables.

## One transfer, beside the kernel's TCP

Two network namespaces are joined by a 100 Mbit/s link in user space, with a drop-tail buffer. The machine had 32 cores and was
busy with other work (load 50 to 350). Each table is one run; earlier runs are in [the journal](../decisions/transport.md).

    go test -c ./internal/transport/bulk      # then, as root:
    ./bulk.test -cable -test.run Latency -test.parallel 20
    ./bulk.test -cable -test.run Fairness -test.parallel 24
    ./bulk.test -cable -test.run Throughput

**2 MB at 60 ms**, median / worst of 30, in ms. The floor is 220. TCP opens new connections, and is spared TLS and its round trip.
Tries were cut off at 5 s. Driftwood's worst is always its first, before it knows the link.

| Loss each way | Driftwood | Cubic | Cubic, 6 connections | BBR | BBR, 3 connections | Driftwood's bytes per byte |
|---|---|---|---|---|---|---|
| 0 | **229** / 557 | 580 / 593 | 427 / 613 | 596 / 688 | 502 / 513 | 1.052 |
| 0.1% | **233** / 441 | 601 / 1,601 | 479 / 1,665 | 605 / 751 | 510 / 582 | 1.054 |
| 1% | **290** / 522 | cut off | 1,361 / 2,787 | 792 / 1,182 | 658 / 1,608 | 1.069 |
| 5% | **291** / 463 | cut off | 4,067 / cut off | 1,024 / 1,927 | 909 / 3,778 | 1.130 |

**Sharing the link.** One endless Cubic download starts first. A rival then fetches bodies back to back, having learnt the link's rate while it was idle.
Each cell is Mbit/s over 45 s, the download's : the rival's.

| Round trip, buffer | Cubic, 64 MB | Driftwood, 64 MB | from 3 sources | Cubic, 2 MB | Driftwood, 2 MB | from 3 sources |
|---|---|---|---|---|---|---|
| 10 ms, 50 ms | 54 : 42 | 44 : 52 | 25 : 70 | 75 : 21 | 64 : 31 | 58 : 37 |
| 40 ms, 50 ms | 56 : 39 | 30 : 65 | 16 : 79 | 78 : 14 | 75 : 20 | 70 : 25 |
| 40 ms, 200 ms | 79 : 18 | 62 : 34 | 64 : 32 | 89 : 7 | 91 : 5 | 85 : 12 |
| 40 ms, 5 ms | 8 : 8 | 30 : 23 | 5 : 48 | 6 : 10 | 6 : 19 | 4 : 27 |

Bodies of ordinary size leave TCP more than half. The largest take up to twice TCP's share from one source, and **up to five times from three**
behind one bottleneck, which is not fair. With buffers of 50 ms or more, under 0.3% of the bytes were dropped. A 5 ms buffer shows too little queue
to be told from a bad radio: there Driftwood causes up to 6% loss, against Cubic's 3%, and Cubic cannot fill that link even among its own kind.

**One core serving** a 2 MB file to eight readers on loopback, three alternating runs:

| | MB/s | The server's CPU seconds per GB |
|---|---|---|
| The transport, with a new ticket for each fetch | 517, 807, 829 | 1.36, 0.92, 0.90 |
| `http.FileServer` over TLS, connections kept open | 590, 886, 705 | 1.47, 0.95, 1.22 |

That is at least 0.88 of it. The server uses three quarters of its core, a little over half of that in user space; the pace, which probes upwards
an eighth at a time, leaves the rest idle. This is the transport alone: a node also hashes a body when it opens it, once for all who are reading it then.
The figure rests on Linux's UDP segmentation offload. Other systems make a call for each datagram, and were not measured.

## The overlay

**The tables and plots below are of the overlay before it was kept by gossip alone.** [The journal](../decisions/gossip-alone.md) compares the two at 3,000 nodes, and says what the present one misses.

All but the last table is **simulated**: the node's own link and overlay with real bytes, on 40 campuses with round trips of 10 to 60 ms, 1% loss, stalls of up to 0.5 s,
and 10% keepers. A round is 2 s. Bytes are IP bytes a second, sent plus received, without lookups and without storage. The model has no queues and no CPU limit.

    go run ./cmd/driftwood-sim --nodes 60000 --seed 1 --scenario cold-start,churn,flash-crowd,campus-loss --record size.jsonl
    go run ./cmd/driftwood-sim --nodes 60000 --seed 1 --scenario loopy,half-lost --warm-up 20s --record size.jsonl
    go run ./cmd/driftwood-sim --nodes 60000 --seed 1 --scenario split,one-way-cut --record size.jsonl      # and split-40
    go run ./cmd/driftwood-sim plot size size.jsonl > size.svg

Churn at 60,000 nodes took under 3 minutes on an eight-core VM, and 11 GB. A seed replays exactly on the same commit. **The first table is of 919adad.** The second is of 6ea091a,
since when the overlay has changed only in 3efb508.

| 60,000 nodes, worst of three seeds | Successors wrong at first | Rounds to one ring (promise: 40) | Rounds until all know their keepers | B/s in recovery: mean, busiest minute |
|---|---|---|---|---|
| 4% churn a minute stops | 138 | 2 | 6.5 | 1,411; 2,205 |
| 8,000 join in a minute, through three | 123 | 1 | 9 | 1,431; 4,739 |
| A fifth dies: one campus, of 68,000 nodes | 10,981 | 2.75 | 16.5 | 2,017; 6,312 |
| Half die | 15,090 | 5.75 | 11.5 | 2,691; 5,944 |
| A two-way split heals, after no view remembers the other side | 29,220 | 2.5 | 22 | 2,061; 5,022 |
| A 40-way split, likewise | 56,616 | 2.5 | 18 | 3,203; 9,161 |
| A one-way cut of a minute | 29,220 | 2 | 19 | 2,247; 4,376 |
| A ring that winds round twice | all | 1.75 | 15.75 | 2,415; 6,819 |
| Cold start from random views | 51,417 | 2.25 | 21 | 3,325; 11,812 |

Below, the busiest minute is the worst of all that start on a multiple of 5 s, from the fault's start. That is stricter than above.

| At 6ea091a, worst of three seeds | 6,000 nodes: rounds to one ring | Busiest minute, B/s: a keeper, another node | 60,000: rounds to one ring; until all know their keepers | Busiest minute |
|---|---|---|---|---|
| Churn | 2 | 3,833; 2,374 | 2; 6.75 | 4,199; 3,419 |
| A crowd | 0.5 | 3,350; 2,572 | 1.5; 5.25 | 3,854; 3,308 |
| A fifth dies | 2.75 | 4,514; 2,348 | 3; 8.5 | **6,056**; 2,600 |
| Half die | 5.25 | **6,142**; 2,685 | 6, one seed | **5,333** in the recovery |
| A two-way split | 1.75 | **6,470**; 2,797 | 3; **over 40 in two seeds** | **7,901**; 3,124 |
| A 40-way split | 2.5 | **8,448**; 2,998 | 2.5; 13, one seed at 259f26b | **11,054**; 3,511 |
| A one-way cut | 2 | **9,608**; 3,164 | 2.25; **over 40 in one seed** | **10,384**; 3,539 |
| Twice round, with its cold start | 1.5 | **11,457**; 4,408 | 2, one seed | **15,662; 5,728** |
| Cold start | 1.25 | **13,486; 5,322** | 2; 8.5 | **18,092; 7,309** |

Under churn at 60,000, the worst of those seeds had 99.992% of lookups right, 4.38 hops, a p99 of 153 ms and 1,541 B/s.
**Three of those runs failed,** on a hole in some keeper's view. 3efb508 [fixes the cause that we found](../decisions/keeper-view.md) at 600 nodes. With it the same seeds pass: each of the three takes 5.75 rounds.

The crowd's row leaves out the three `--join` members. At 60,000 nodes they carried up to **49,058 B/s** each, down from 140,000. That is one handshake for each newcomer,
and so [enrolment gives each a sample of its own](../decisions/bursts.md#a-sample-for-each-newcomer). In `enrolled-crowd` the three carry 2,830, and the busiest node 4,132. It had 5,714 when the crowd came 50 s after a cold start, and not 110.

    go run ./cmd/driftwood-sim --nodes 600000 --warm-up 3m --duration 30s      # 63 GB live: set GOMEMLIMIT=79GiB

| 4% churn a minute, by that command | Lookups right | Hops | p50, p99, p99.9 ms | B/s, mean |
|---|---|---|---|---|
| 600 nodes | 100% | 2.64 | 52, 114, 473 | 1,267 |
| 6,000, worst of three seeds | 99.992% | 3.54 | 56, 124, 449 | 1,388 |
| **60,000** | 99.993% | 4.38 | 57, 128, 476 | **1,419** |
| **600,000** | 99.988% | 5.24 | 61, 152, 492 | **1,542** |
| 60,000, two minutes after a cold start and not four | 99.992% | 4.38 | 59, 149, 471 | 1,541 |
| Before 6ea091a, with 30 s of warm-up: 60,000, at 919adad | | | p99 181 | 1,786 |
| The same at 600,000, at 66976be | 99.997% | 5.42 | 73, 242, 534 | **2,154** |

**Ten times the nodes cost 8.7% more traffic once the fleet has settled, but 21% more a minute and a half after a cold start.** The last row was the first run, and missed the aim of 10%: a larger ring
takes longer to find its fingers. Between the two runs we paced that search *and* lengthened the warm-up, and the warm-up is most of the difference ([journal](../decisions/simulator.md)).
The second run was stopped for lack of time once churn had been measured, and its figures were read from the process. So the plot's 4.25 rounds at 600,000 are the first run's,
and its rounds at 60,000 are the worst of both tables. No other scenario was run at 600,000.

Those runs let the next node answer for a silent owner. Today such a lookup fails until the owner is dropped. At 2,000 nodes that leaves 99.76% right under 4% churn, and 99.03% under 16% (`--churn N --duration 30s`).
The figures above and below still describe the lookups that gets and puts make.

A lookup is right if its owner ran during it and no member that was ready throughout comes sooner. Under churn the busiest node is typically a keeper in its first minute.

The sample views at 60,000 have an in-degree of 23 ± 6 (at most 65), 3% dead entries, and no bias toward a node's own campus (×1.00). Clustering is 0.004, nine times a random graph's.
Nodes in their first minute are listed 0.4 times as often as others.

![Hops, traffic and rounds against the number of nodes](overlay-size.svg)

At 2,000 nodes (`--churn N --duration 30s`), 99% of lookups stay right and within 2 s up to 128% churn a minute, which is 32 times the design's. At 256% they do not.
From 512%, **the ring was not right 40 rounds after the churn had stopped**; an older overlay recovered from 512%. The plot is of 259f26b. Its busiest node is too low by up to half: 30 s of bytes are spread over a minute.

![Wrong lookups, their time, and traffic against churn](overlay-churn.svg)

**Real processes** agree with the simulator. An independent check ran 200 nodes in network namespaces on one busy 32-core machine, with 8 campuses, 0.1% loss, 20% keepers and 4% churn.
There some leavers sleep or restart; in the simulator (`--nodes 200 --campuses 8 --loss 0.1 --keepers 20 --duration 2m`) all are replaced.

| 200 nodes | Hops | p99 ms | Overlay B/s, mean |
|---|---|---|---|
| Real | 2.03 | 108 | 1,256: 1,379 on the wire, less 123 that the nodes' meters gave to storage and orders |
| Simulated, three seeds | 2.03 to 2.04 | 80 to 91 | 1,250 to 1,368 |
| Real again, at 259f26b | 2.02 | 88 | 1,327 on the wire, storage and orders included |
| Simulated, likewise | 2.03 to 2.05 | 75 to 93 | 1,199 to 1,312 |

In the first real run all 11,682 lookups were right, the ring was whole at most 2.5 rounds after each shock, and the busiest node took 4,362 B/s with storage. Of two earlier runs, one failed on that
figure (5,903 B/s in the minute after the boot), and one was void because the machine was overloaded.

## Faults and full stores, as the page of results had them at b00934b3

| What was run | Commit | Result |
|---|---|---|
| [An independent check](an-independent-check-of-reboots.md) of reboots, restores and clones, on four to nine lab machines | 600d999 | **Two of its 14 parts gave false 404s.** With both causes fixed, all 36 further runs held. |
| Twelve VMs lost power 41 times under load. | fc0aa97 | All 9,521 acknowledged blobs were read back, and none ever got 404. |
| `BenchmarkLargeCatalogue` in `internal/node`: 500,000 blobs on twelve nodes | 841ec95 | After two deaths every blob had three copies in 16 s, and no get was late. Upkeep reached **8,802 B/s** as the keepers quadrupled. |
| `driftwood-lab run flood`: 1,600 nodes on four eight-core VMs | c6c247b | **The overload outlasted its cause,** in three runs. The scenario has since passed with 400 nodes, and has not been run again at this size. |

# A lab machine on a slow link held up its campus's gets

Such gets were up to ten times slower than at cf50dd8, and a class got 503. They are [now in time](#the-fix). A slow machine still costs a get some hundreds of milliseconds.

## How we knew

[The transport's simulations](../decisions/shallow-buffers-and-bells.md#one-slow-holder-of-two) had 3 of 24 cases slower, by 3 to 27%. Those three are still unexplained. But that simulation gives a transfer both holders from the start, and a real node does not.

So [a section](../runs/calls/slow-holder.diff) was added to an independent check's program. Keepers on three campuses and one laptop run on loopback, with no delay. After eight gets, one keeper's uplink falls to a tenth of the laptop's link, and the laptop reads 20 more blobs, one at a time.
These are their means in ms, measured in three runs at 8795337e, in turn with cf50dd8 on an idle machine.

| The slow keeper | Blobs | cf50dd8 | Now | The worst get, before; now |
|---|---|---|---|---|
| 10 Mbit/s, the campus's only one | 2 MB | 203, 186, 174 | **1,712, 1,711, 1,709** | 367; 1,728 |
| | 200 kB | 42, 39, 41 | **182, 179, 183** | 56; 194 |
| One of its two | 2 MB | 168, 165, 166 | **1,022, 789, 1,099** | 182; 1,728 |
| | 200 kB | 25, 27, 29 | **109, 99, 70** | 51; 194 |
| One of its four | 2 MB | 173, 174, 174 | **483, 327, 867** | 188; 1,749 |
| | 200 kB | 22, 29, 25 | **87, 78, 71** | 46; 198 |
| 100 Mbit/s, one of four, and a laptop of 1 Gbit/s | 2 MB | 32, 28, 29 | **49, 66, 49** | 52; 181 |
| 10 Mbit/s, on another campus, in all three fleets | 2 MB | 170 to 179 | 175 to 177 | 185; 180 |
| | 200 kB | 19 to 22 | 21 | 43; 23 |

## The cause

It was found by reading the code, and the times fit it: 2 MB take 1.7 s at 10 Mbit/s.

cf50dd8 asked several holders for every blob. Now a reader takes a blob from one lab machine of its campus, a holder or the key's home, so that it crosses the uplink once.
It complains only below 256 KiB in 300 ms, which is 7 Mbit/s (`storage/campus/pace.go`). Even then it stays with a lab machine that has no better source to name, and brings 32 KiB in three seconds.
Those limits are low because a reader cannot tell a slow home from a full uplink or its own crowded Wi-Fi, where a second source makes things worse.

So each key of that machine comes at its link's rate, and at 10 Mbit/s a blob of over 2.3 MB misses the two seconds (reckoned).

## Options

| Option | |
|---|---|
| The operator gives that machine an `upload-limit` under 25 Mbit/s | It then lends nothing. With 1 MB/s, and one slow keeper of two, 2 MB took 176 ms and at worst 179, in one run. The manual says so. |
| A lab machine stops lending while its *measured* upload rate is that low | The same effect, without the operator. The rate is already measured, for its slots. But behind a full uplink all of a campus's labs might measure so, and stop at once. |
| A reader adds a holder from afar once a source with the whole blob is far slower than its last gets | It helps from the first get, but a crowded access point looks the same. |

## A mend that was built, and taken back

It is in c948b22a to d20d1a5c, and 87a65caa undoes it. A reader leaves a lab machine only once each other cause has been ruled out by the node that can see it:

- Its own transport knows that the lab has bytes to spare, so they do not wait for the uplink.
- The lab measures that all its readers together get as little, so there is no crowd.
- A third machine of the campus answers at once, so there is no queue before the reader.

It then turns to the key's next home, as all others do who find the same. In the simulator a first get took under 400 ms in place of 1.7 s, and later ones under 300.
In 60 s of `eduroam` there were 1,161 suspicions. The lab's word alone would have upheld 258, and the third machine's alone 7. All three upheld one.

Its first commit was timed on real processes, three times in turn with cf50dd8. The host was busy during cf50dd8's first two runs, so only its third is given. These are means for 2 MB, in ms.

| The slow keeper | cf50dd8 | With the mend | The worst get, cf50dd8; the mend |
|---|---|---|---|
| The campus's only one | 174 | 212, 201, 178 | 238; 253 |
| One of two | 167 | 179, 186, 178 | 181; 246 |
| One of four | 172 | 178, 178, 178 | 178; 238 |
| 100 Mbit/s, and a laptop of 1 Gbit/s | 30 | 30, 31, 28 | 65; 114 |

**Two more harms showed,** and are open with the first.
The first fleets always had a copy on the reader's campus. Without one, a slow holder on another campus costs a mean of up to 515 ms, against 165 to 200 at cf50dd8. The mend's second commit brought that to 177 to 192, in one run.
And in the simulator, 30 readers at a home of 10 Mbit/s are all refused after 9.7 s. With the mend all were served in 0.83 s.

| Why it was taken back | |
|---|---|
| It failed a get that works without it | Together with [the smaller messages](../decisions/less-to-say.md), `TestAThrottledReaderOnASlowLinkGetsALargeBlob` failed on 44 seeds of 60, and on none without the mend. It had passed on its one seed before those. A get that has turned to a relay was given only a fast link's time. |
| It could miss the only live copy | An independent check cut a campus off after a reader had found its one lab slow. That lab knew of a laptop's copy, but as a last resort it lends only its own. The reader got 503 for 40 s or more, where it had been served in 1.7 s. |
| A first get crosses twice | 1.88 times, since the slow home has fetched the blob before anybody can know. Its version of the test below allows two crossings, in place of 1.15. That price may be worth paying. |
| It cost crossings where no lab was slow | With eleven labs the first bell had up to 1.25, in two runs of nine, against 1.07 to 1.13 in nine without it. The likely cause is its rule that also blames a relay behind a queue. `lecture-hall` and 120 s of `eduroam` did pass, three times. |

Of 2,000 storms with it, two left partitions in doubt, untraced, and one met a fault in the simulator's new count of bytes. None gave a wrong answer.

## The fix

An independent audit saw 4% of gets miss two seconds while links slowed, packets were lost and machines returned at new addresses. We built such a workload on real processes: 48 nodes, of which ten fall to 10 Mbit/s, and then 2% loss, churn and 14 returns at new addresses.
The slow links alone caused as many misses as all three faults together.

The new rule goes by the promise, and remembers no machine as slow, so it cannot miss a cut-off campus's only copy.

1. A get is *behind* if it is on course to take over 1.2 s while its node's link has room (`fetch/pace.go`). This replaces the two fixed rates in `fetch`.
2. One that is behind, or has no transfer after 0.6 s, asks the holders too, and holds their offers back (`campus/hedge.go`).
3. If it stays so, and half of those offers have met no queue, it leaves its lenders or its home. That [scattered classes](a-class-leaves-a-sound-lab.md), so the holders must now win a race first.
4. A home whose readers have all left a slow fetch drops it, and fetches for nobody for ten seconds.

Of about 1,660 gets at nodes whose own links were sound, 120 were late or refused before (measured once), and one or two after, in each of three runs as the fix grew.

The slowed nodes' own gets remain. Their links alone make some 125 of 465 late (modelled), and 162 were. Two causes of that excess are mended: a lab that had got used to its rate kept fetching for readers who had left, and a small get from afar starved behind a large one from the campus (6.1 s, now 1.1; simulated).
A later trace of their transfers showed three more. A slowed lab goes on lending and taking puts and repairs, which left its own gets about half of its link. A small get waits behind a larger one that is nearly due, as is meant. And blocks that had waited for a lost one made a link seem twice as fast, so that its gets tried other sources in vain. Only the last is mended.

| Late gets, of about 2,130 (measured once) | At sound nodes | At slowed nodes | Of those, by their links alone (modelled) |
|---|---|---|---|
| Slowed to 10 Mbit/s, with races | 3 | 166 | 123 |
| Slowed to 25 Mbit/s, before races | 0 | 16 | 11 |
| The same, with races | 0 | 19 | 12 |

That is 92% in time, and breaks no promise. T1 is for links of 100 Mbit/s, as it was in v0.3.0, and the nodes that had those missed 3 gets of 1,660. Nor could it be promised at 10 Mbit/s:
2 MB take 1.6 s, so a larger blob or two gets at once are late whatever the program does, which is 123 gets, or 5.8% (modelled). The other 43 are a matter of speed.

**Tried, and not kept.** A reader whose second home was slow too went straight to the holders. On starved processors a whole class did so, and a blob crossed up to 6.9 times. Now only the one that a home picks crosses.
To blame the relays along with the home left guests with no home, and 10.7 crossings (simulated). To leave after one slow step, or on an old measure, had readers leave a relay just as it changed its own source.

**Cost.** Up to four more calls for a get that is behind. A blob that a slow home has fetched crosses again. A reader on a slow link of its own may try other homes in vain, until one such get has shown its link's rate.

**Tests.** `slow_lab_stories_test.go` in `sim/storm`, and `TestASmallGetFromAfarOvertakesALargeOneFromTheCampusOnALinkThatHasBecomeSlow`. `TestAHomeWhoseLinkHasBecomeSlowCostsLittleTime` now allows two crossings: the home has fetched the blob before anybody can know of its link, and needs 1.7 s to pass it on, so no fix could meet both a second and 1.15.
`TestAClassBehindAFullUplinkIsRefusedInTimeAndServedWhenItRetries` played the full uplink by slowing the home's own link, which is this bug. It now slows the campus's uplink, with the same limits. `TestASlowHolderOnAnotherCampusCostsLittleTime` stays marked.

# The final check

Independent checks, made from the documents by people who wrote none of the node. Every run is here but two short rehearsals, and none was repeated to make it pass.
**No run gave wrong bytes or a false 404.** At 3efb508, slow repair among full stores let two crashes destroy four blobs. Repair was changed, and that scenario then passed.

## The last round, at 259f26b

The same six scenarios, unchanged, once each. Other fleets shared the ten cores, but the host withheld none of their time and about 30% was idle.
So the machine was kinder than in the round before, and `faults` owes its pass to that, for all we know.

| | Full stores | `faults` | Small fleets | `half` | Aimed | Founder |
|---|---|---|---|---|---|---|
| Verdict | PASS | PASS | PASS | PASS, by N1 | **FAIL**: two blobs | PASS |
| Highest load | 61 | 60 | 55 | 89 | 156 | 90 |
| Gets of acknowledged blobs, none with wrong bytes or 404 | 4,948 | 29,829 | 48,261 | 23,949 | 72,196 | 3,152 |
| Blobs acknowledged, each by three | 298 | 3,550 | 3,118 | 4,300 | 11,075 | 264 |
| Lost | 0 | 0 | 0 | **253**, with all three holders | 2, with all three | not counted |
| Slowest answer, s | 5.4 | 5.8 | 7.0 | 7.0 | 7.6 | 3.7 |

- **Full stores:** every blob had four copies 28 s after the three died, and 26 s after the next two, which the scenario kills as soon as repair is done. Ids are drawn anew, so the layout was not the failed run's.
  But in the 7 s around the second crash, 35 gets of stored blobs got 503, "most machines are answering late", against one in the whole failed run. Cores were idle; we did not find out whether the new repair is the cause.
  Five puts of the fill were refused, in a window where only two had room (T5).
- **`half`** lost 253 of the 1,901 blobs it had then, all where seven and five of its 40 keepers died in a row (N1). The lab reported 229. Afterwards 93.9% of gets were in time; all but one of the 503s were for lost blobs.
- **The aimed run's blobs** were acknowledged 1 and 3 s before the scenario rolled back their three holders and three neighbours: its known flaw again. They got 503.
- **Small fleets** were as slow as before, so the starved machine was not the cause: six times a fourth copy was over 40 s late, and nine names had not reached the fifth keeper after 90 s. At the end every keeper had every name.
- **T4 was missed** again: the busiest node took 14,875 B/s in a boot, 10,327 in a crowd and 9,707 in the loss of half.

**Reading 259f26b,** we found no threat to safety, and a gap that 34 keepers cannot show. A holder looks for lost stand-ins only when one of its own windows changes, and five of the 52 keepers in its view,
the farthest, can leave without that. A stand-in there is missed only at the next change, or by the slow count. So is one that returns empty before it has left the view, and any beyond a holder's first 16,384 blobs.
The new counts do not wait for the allowance, and no run here judges their cost.

**The test restored in f373635** is as strict as at a89cced: the same addresses, `Join`, disks, order and assertions. It now retries a start that fails, whatever the error, so it would pass over one that fails only once.

## The round before, at 3efb508

One run each, on ten cores that other fleets shared. The host withheld 50 to 65% of their time. A first `half`, on 18b4d58, was stopped in its fill because the node was about to change.

| | `half` | `faults` | Aimed | Founder | Small fleets | Full stores |
|---|---|---|---|---|---|---|
| Verdict | PASS | **FAIL**: time | **FAIL**: one blob | PASS | PASS | **FAIL**: repair |
| Highest load | 471 | 456 | 311 | 83 | 120 | 91 |
| Gets of acknowledged blobs, none with wrong bytes or 404 | 17,961 | 28,869 | 73,344 | 2,982 | 48,529 | 19,963 |
| Blobs acknowledged, each by three | 4,300 | 3,225 | 9,485 | 264 | 3,130 | 304 |
| Lost | 9, with all three holders | 0 | 1, with all three | not counted | 0 | **4** |
| Slowest answer, s | 7.0 | **17.7** | 8.2 | 1.9 | 6.7 | 5.2 |
| Gets in 2 s, in the last phase under load | 99.06% | 99.97% | 100% | 100% | 100% | 98.5% |
| Puts taken, at the end | 99.75% | **98.75%** | 100% | 100% | not measured | 0 of 10, with no room (T5) |
| Rounds until one ring | 3.0 | 10.3 | 2.4 | | | |
| Busiest node's upkeep, B/s: at the end; worst phase | 2,233; **12,649** | **7,307; 33,267** | | | | |

- **`faults`** broke S8 14 times, all within a minute of 146 nodes restarting in 2 s. For that minute our cores were 1 to 6% idle, and a third of puts were taken.
  At the end five puts of 400 were refused as "overloaded", all while the lab read 2,800 blobs back. It is the starved run of 408b2eb again, in a milder form; we had no idle machine to compare.
- **The aimed run's blob** was acknowledged 3 s before the scenario rolled back its three holders and three more keepers: the scenario's known flaw, and N1. It got 503.

**Full stores.** Of 34 keepers, 24 have room for one blob: all but three of one window, and the next three. Half of the blobs go into that window. The three die; 170 s later, so do the two fullest beyond it.

- What changed this round works. All 304 blobs had four copies 17 s after the last put, 146 of that window's 152 with a copy beyond it. Of 10,491 gets of those after the three died, one got 503, and none was lost.
- **But 11 other blobs were still short 170 s after the three died, though keepers in their windows had room.** The next two crashes took the last copies of four. 170 s after those, 27 more were short.
  To the letter that is N1, but the storms allow 150 s for *full copies*.
- **The cause:** a full holder that has tried a blob before looks at it again only within the allowance for asking in vain, 300 B/s, even when its window has just lost keepers.
  Simulated with the same layout, eight seeds took 30 to 570 s to reach four copies, six of them over 170. With that allowance lifted they took 30 to 80 s. [259f26b changes this](storm.md#full-holders-once-more).

**Small fleets.** Twelve networks of three to five keepers go through cuts in mid-put, emptied disks and restarts of everybody; 505 puts used an alias. A body hides a lost name, so we then deleted
every body and one whole disk in each. All 12,083 gets said 503, while two thirds of absent keys got 404. At the end every keeper had every name and alias.
The node of a89cced, run once as a control, gave no false 404 either, but ended with 240 blobs whose name or alias only some keepers had.

- Six names had not reached the fifth keeper after 100 s, and six times a fourth copy was over 40 s late. Names alone are compared only once a minute, and go by way of the clerk; we take that for the cause.
- **One lost disk left a network of five in doubt to the end,** for 85% of absent keys. Its journal shows a roster of three, made during a cut. N2 now says so.
  Networks of three never say 404 again after a lost disk, as N2 allows, so they prove nothing about S2.

| Test changed since a89cced | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The takedown after a power cut | Yes: another socket could take a node's port. | **It was not.** Nodes came back at new ports and joined everybody, which left no real node in `make test` that returns at its old address. Restored in f373635, with the ports held. |
| The founder that restarts puts a blob first | Yes: it asked for what N2 gives up. | Its assertions are the same. But N2 was widened this round, and the test can still meet that case: about one swamped boot in 1,200 ([flakes.md](flakes.md)). |
| The API's stalls | Yes: they left their fake clock too soon. | Yes, and the server must now stop cleanly. |
| The storms' excuses, and *same names* | Too wide, as the last check said. | Stricter: an alias counts only on a quorum of its annex. |
| The lab's checker, the trials, the operations guide's ports | No, but for the ports. | Yes: renames, with the same limits and counts. |

We also read the documents afresh. T4 did not say that it leaves out the messages that arrange repairs, T5 and T7 lacked their conditions of room, and the changelog called the founder's bug fixed. All are corrected.
The first still makes T4 narrower than the contract's measure, which exempts only the transfers.

## Earlier rounds

| Code, machine | `half` | `faults` | Aimed |
|---|---|---|---|
| f5fa135, idle VMs; run by the node's author, with no second reader | PASS; 225 blobs lost (N1) | PASS | PASS |
| 55fa771, idle VMs | PASS; **390** of 1,900 lost (N1), as nine of 40 keepers died in a row. A second run's result was not collected. | PASS | PASS, by luck |
| d229cb5, idle VMs | PASS; 134 lost (N1) | PASS | **FAIL**: one blob, all three holders rolled back |
| 408b2eb, starved: load 80 to 720, 14 to 51% withheld | **FAIL**: 93.9% of gets in time and 18% of puts before the loss, 94.1% of puts after; an answer in 14 s; 7 lost (N1) | **FAIL**: 36 blobs not read back in time, though on disk; five answers of up to 15 s; at the end 97.6% of gets, 63.5% of puts, 41% of 404s | **FAIL**: 3 blobs, all three holders rolled back |
| 1d0c320, busy | **FAIL**: 47% and 0.6% of puts before the loss; three arcs refused for good after it | PASS | The founder's death stopped five networks of five |

- [annex.md](annex.md) has the cures for 1d0c320. Since then the founder's test has passed in all 40 networks that we judged.
- **T4 was missed** in boots, crowds and mass crashes: up to 36,180 B/s on idle VMs, and 50,444 at 1d0c320. No verdict of these scenarios judges it.
- **A cache can flatter *nothing lost*.** The lab reported 118 of the 134, 336 of the 390, and this round 6 of the 9, for it could still read the rest. We hashed the stores.
- Changed tests were reviewed each time. Two that had been loosened were [made strict again](shape.md#two-tests-that-had-been-loosened), as were the storms' excuses in the annex. `consortium-full` was looser than `consortium`, and was removed in 80c4551.
  The excuse for a clone's sign-off (0f192a5) was widened after seed 8609, within N4. Where both slices may have accepted a put, a mishap in either still excuses a 404.

### The aimed faults

Sixty nodes hold 6,000 blobs, and take some 230 calls a second, also before they are ready. Eight keys are mined into one slice and put; the fault
strikes at the last answer, and then everybody reads them. Cuts are silent, and caches hold one block.

| Aimed at | The fault |
|---|---|
| Names relayed late | The publisher, the holders and the first 6, 9 or 12 keepers are cut off or frozen. Or the whole window is killed, and two holders return empty. |
| The annex | 21 of the 24 keepers are cut off for the put. They return, knowing nothing, as the other three go, once with half of the annex. The journals show that these puts did use aliases. |
| Old disks | Two holders and four more keepers go back to disks from before the put. Being neighbours, they can be all the holders of another new blob: a flaw of the scenario, which we left. |
| Paced names | Thirty empty keepers join, and are twice cut off by themselves and asked for old blobs. |
| The door | Four nodes are flooded while two thirds of the fleet freeze and thaw. |
| The founder | In eight networks of seven it dies at the first acknowledgement. 40 s later come 32 puts and 32 absent keys. |

A checker of our own, of fifty lines, judged these records and the lab's too, and hashed the copies on the disks. It caught four faults that we planted in a record.
It knows no excuse for a loss, so we traced each by hand. Our scenarios and this checker are not in the repository.

**Not tried on real nodes:** forgetting, which takes six hours; power cuts; delay and loss; a tenfold growth; an upgrade across this round's change of digests. Nor does any of these runs judge T1, T2 or T4 under churn.

## Promises that docs/promises.md does not list

| Promise | Guarded by |
|---|---|
| Only members are heard; only publishers put; orders take hold; the API refuses strangers and foreign pages | The tests named in [security.md](../docs/security.md), and `TestGuard` |
| A guest gets and puts, but owns nothing and is nobody's successor | `overlay/guests_test.go`, storms; no lab scenario |
| A listing of notes is complete or fails; a name is not stolen or rolled back | `course/names`, `TestNotesAreListedByLabelAndAreNoBlobs`; the lab sends no notes |
| Courses round-trip, resume, and send little after an edit | `course/acceptance` |
| Store and cache limits; a safe drain; copies on different campuses | `disk`, `node`, `placement` |
| An overloaded node says 503 at once, to puts first, and an overload ends with its cause | `node/door_test.go`; by hand, the scenario `flood` |
| Forgetting a slice never causes a false 404 | `replica/forget_test.go`, the ledger's tests, storms |
| A rolling upgrade under load | By hand: the scenario `upgrade` |
| 6 MB idle, 300 MB when full; a fetch in 200 MB | Measured by hand |
| Every copy is hashed again within a fortnight | `TestTheScrubFindsACopyThatNobodyReads` |
| A stalled reader or upload is dropped; a newer data folder is refused; credentials renew | `api/stall_test.go`, `disk`, `member` |
| macOS, Windows and arm64 work | Only compiled, as the documents say |

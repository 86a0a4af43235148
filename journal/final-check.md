# The final check

An independent check, made from the documents without reading the node. Every run is here but two short rehearsals of our own scenario,
and none was repeated to make it pass. **No run gave wrong bytes or a false 404, or lost a blob to two crashes.**

## On idle machines

Each scenario had an eight-core VM to itself. The node changed after the first round and again after the second, so there were three; the starved one is further down.
**At 55fa771 all three passed.** The node then changed once more, in f5fa135. Its author ran the same scripts on that: all three passed, `half` with 225 blobs lost under N1. Those records had no second reader.
`half` was started at 55fa771 a second time, on another VM; that run's result was not collected.

| | `half`, d229cb5 | `half`, 55fa771 | `faults`, d229cb5 | `faults`, 55fa771 | Aimed, d229cb5 | Aimed, 55fa771 |
|---|---|---|---|---|---|---|
| Verdict | PASS | PASS | PASS | PASS | FAIL: one blob, below | PASS |
| Highest load | 12 | 13 | 13 | 21 | 26 | 26 |
| Gets of acknowledged blobs, none with wrong bytes or 404 | 20,954 | 26,629 | 29,829 | 29,803 | 72,015 | 71,808 |
| Blobs acknowledged, each by three | 4,300 | 4,300 | 3,550 | 3,550 | 10,972 | 11,027 |
| Left with no copy, all three holders destroyed (N1) | 134 | 390 | 0 | 0 | 1 | 0 |
| Lost otherwise | 0 | 0 | 0 | 0 | 0 | 0 |
| Slowest answer, s | 7.0 | 7.0 | 5.4 | 5.6 | 7.4 | 7.6 |
| Gets in 2 s: worst phase; at the end | 95.6%; 96.3% | 89.2%; 90.6% | 99.2%; 100% | 99.5%; 100% | 70%; 100% | 60%; 100% |
| Puts taken: worst phase; at the end | 99.8%; 100% | 100% | 100% | 100% | 83%; 100% | 76%; 100% |
| Absent keys get 404: worst phase; at the end | 0%, as T6 says | 0% | 78%; 100% | 97%; 100% | 1%; 100% | 4%; 100% |
| Rounds until one ring | 3.0 | 3.0 | 1.2 | 1.1 | under 1 | under 1 |
| Busiest node's upkeep, B/s: at the end; worst phase | 2,424; **13,594** | 3,107; **13,914** | 2,318; **36,180** | 2,532; **11,841** | not measured | not measured |

- **T4 is missed** in boots, crowds and mass crashes. No verdict of these scenarios judges it.
- **`half` loses blobs** (N1), and gets of those are its misses: 134 and 390 of the 1,900 that it had by the loss. N1's "one in sixteen" is a mean, and the
  second was **one in five**, because nine of the 40 keepers died in a row.
- **A cache can flatter *nothing lost*.** The lab reports only 118 and 336 of those, for it could still read the rest. We hashed the stores, and found no copy.
- **The aimed run's one blob** was put 2 s before our scenario rolled back all three of its holders. It got 503. The next run passed by luck, and not by a fix.
- The aimed runs' worst phases are cuts, counted on both sides, and leave out the aimed gets. Of those, up to two thirds got 503, and none 404.

## On a starved machine, at 408b2eb

The 32-core machine was running large simulations, and its host withheld 14 to 51% of its time. The load was 46 at the start, after three
minutes' wait for it to fall, and 80 to 720 later. **Both of the lab's scenarios failed.** None of the three gave wrong bytes or a false 404.

| | `half` | `faults` | Aimed faults |
|---|---|---|---|
| Right bytes, no false 404 | held, 16,051 gets | held, 28,241 | held, 70,665 |
| Three copies | held, 3,727 blobs | held, 3,050 | held, 9,230 |
| Nothing lost | held; 7 lost with all three holders (N1) | **BROKEN**: 36 not read back in time; each had 4 to 7 sound copies on disk | 3 lost with all three holders (N1) |
| An answer in 10 s | **BROKEN** once, 14 s | **BROKEN** five times, up to 15 s | held |
| Gets in 2 s | **BROKEN**: 93.9% before the loss | 99.3% or more under churn; **BROKEN**: 97.6% at the end | 99.9% at the end |
| Puts | **BROKEN**: 52% and 18% before the loss, 94.1% after | 99.7% under churn; **BROKEN**: 63.5% at the end | 100% at the end |
| Absent keys get 404 | none after the loss (T6) | **BROKEN**: 41% at the end | 100% at the end |
| One ring | held, 4.8 rounds | held, 7.8 | held, 2.8 |
| Busiest node's upkeep, B/s | **missed**: 11,758 in the loss, 15,348 in the boot | **missed**: 33,652 after everybody's restart | not measured |

In `half` all 1,296 puts from 30 to 90 s after the loss were taken, so no arc refused. The later refusals lay all round the ring, and most were
a node's own "overloaded". In `faults` all went well until everybody was restarted; then 4% of puts were taken for 50 s. So a starved host costs
Driftwood its timeliness. These runs cannot say whether the door made that better or worse: the earlier check's `faults` passed, on a machine that was also busy.

## The aimed faults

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

The founder's test ran twice at 408b2eb and once in each later round, and in all 32 networks every put and every 404 worked. At 408b2eb the door refused the puts that were meant for the freeze.

A checker of our own, of fifty lines, judged these records and the lab's too, and hashed the copies on the disks. It caught four faults that we planted in a record.
It agreed with the lab on safety. It knows no excuse for a loss, nor for a large blob's time, so we traced each loss by hand. The scenario and this checker are not in the repository.

**Not tried on real nodes:** forgetting, which takes six hours; power cuts; delay and loss; a tenfold growth. Nor does any of these runs judge T1, T2 or T4 under churn.

## Tests that were changed

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The lab driver's test, paced by syncs (81b00f7) | Yes: it gave real syncs a fixed time, and was not meant to judge speed. We did not see it fail. | Yes. The script and the exact lists of verdicts are the same, and real runs keep the real clock. |
| The courses' founder (2e4c997) | Yes: it avoided a real bug. | Stricter than either before: the founder always dies first. |
| The small edit (2e4c997) | Yes, loose. | Yes: 3,555,000 bytes, where 3,552,592 are sent. |
| The storms' excuses for doubt, clones and a second founding (61d4276) | Yes, too wide. | Stricter. |
| The excuse for a clone's sign-off (0f192a5) | Yes: seed 8609 failed on a cloned disk, which N4 gives up. | Wider than 61d4276, but not than 66976be, whose rule also passes that seed. No test pins its edge. |
| N3, N4 and N9 also look at the annex | Yes, once a name may be only there. | **A little looser than need be:** they did so for blobs that have no alias, too. Since tightened (below). |
| A synced alias counts as the name | By the design, yes. | **A little looser,** and so far not needed: every blob had its own name on some disk. The planted bugs are all still caught. Since tightened (below). |
| The lab's checker and driver | A survey could wait a minute on frozen nodes, and so fail a sound ring. Hosts with no nodes were given blobs to read back. | Yes. A node that is passed over is judged by its last known successor, and every blob must still be read. There is one more verdict. |
| `consortium-full`, of 18 minutes | No, and `consortium` is unchanged. | **No.** Its fill was 40% slower and waited for the nodes, and puts that were never made failed nothing. That the ring stays right was judged for a second only. It was removed in 80c4551. |

In storm seeds 1 to 1,000 at ce61e6a, 33 of 47,777 acknowledgements fell under the clone's excuse, and none used it. All 483 excused 404s had their excuse in the key's
own slice. Seed 504 fails *full copies*, and [is not fixed](storm.md). We found no other assertion loosened since 66976be; `TestLaptopsAloneCannot` has half the fleet that it had.

The two loose rules were then tightened. An alias now counts, as a name or for an excuse, only once a quorum of a roster of its annex has synced it, and
`TestAMishapInTheAnnexExcusesOnlyWhatTheAnnexMayHaveAccepted` and `TestAnAliasStandsForTheNameOnlyOnAQuorumOfSeats` pin the edges. Storm seeds 1 to 300 gave the same counts before and after.
Where both slices may have accepted a put, a mishap in either still excuses it: the world cannot see which one the publisher heard first.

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
| macOS, Windows and arm64 work | Only compiled, as the documents say |

## The earlier check, at 1d0c320

`faults` passed and **`half` failed**, on a busy machine. Safety held in both. `half` took 47% and 0.6% of puts before the loss, from overload, and 96.2% after
it, because three arcs refused every put for good. Killing the founder at the first acknowledgement stopped all puts and 404s in five networks of five.
[annex.md](annex.md) has both cures. The busiest node's upkeep reached 50,444 B/s. The README's commands and the API did as documented, by hand; that was not repeated.
It also found two tests that their author had loosened, which were [made strict again](shape.md#two-tests-that-had-been-loosened).

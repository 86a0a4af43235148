# The final check

Independent checks, made from the documents by people who wrote none of the node. Every run is here but two short rehearsals, and none was repeated to make it pass.
**No run gave wrong bytes or a false 404.** At 3efb508, slow repair among full stores let two crashes destroy four blobs. Repair was changed, and that scenario has passed since.

## The last round, at 2298640

Seven scenarios, once each, on ten cores that other fleets shared. The host withheld up to 17% of a run's time, and 34% at the worst.

| | Decay (new) | Full stores | `faults` | Small fleets | `half` | Aimed | Founder |
|---|---|---|---|---|---|---|---|
| Verdict | PASS | PASS | PASS | PASS | PASS, by N1 | PASS | PASS |
| Highest load | 33 | 24 | 31 | 51 | 59 | 112 | 74 |
| Gets of acknowledged blobs, none with wrong bytes or 404 | 7,316 | 5,005 | 29,817 | 48,733 | 19,299 | 72,389 | 3,144 |
| Blobs acknowledged, each by three | 404 | 302 | 3,550 | 3,186 | 4,300 | 11,050 | 264 |
| Lost | 0 | 0 | 0 | 0 | **63**, with all three holders | 0 | not counted |
| Slowest answer, s | 5.4 | 5.0 | 6.6 | 6.7 | 7.0 | 7.5 | 2.0 |

- **Among full stores no get of a stored blob failed,** in either scenario. After each fault, every blob had four copies again within 33 s.
- **A drain stalls among full stores.** After 40 s a stand-in still had 110 of its 124 copies, each of which four to nine others had too. It asks only the first six in line to vouch, and they have none.
  Nothing is lost, but by the code it cannot end until they have room. Surplus piles up as well: 171 of 404 blobs had six to ten copies. The documents now give this limit.
- **Rot lies unseen.** `faults` ended with 182 damaged copies that nobody had read, so one blob had only two sound ones. The scrub takes a fortnight; T7 now says so.
- **`half`** lost 63 of the 1,901 blobs it had then (N1); the lab reported 58. Afterwards 97.9% of gets were in time, and every 503 for a blob was for a lost one.
- **Small fleets:** four times a fourth copy was over 40 s late, and two names had not reached the fifth keeper at the read-back.
- **T4 was missed** again: the busiest node took 11,814 B/s in a boot, 12,052 in a crowd and 8,421 in the loss of half.

Four had already run at 04c60b8, and passed with nothing lost: decay (9,560 gets), full stores (4,933), `faults` (29,746) and small fleets (49,578). `half` was stopped in its boot, for the node had changed.
That `faults` had a worse crowd, which no verdict judges: 96.1% of gets in time, 74% of puts taken, and 40,730 B/s on the busiest node.

### What it found first

**The 35 gets refused at 259f26b were the node's fault,** and began before the crash that we had suspected. A run of 259f26b with added logging, on an idle machine, refused 34.
It showed 5,619 calls to the dead in 16 s, and successful polls charged as failures. [full-stores.md](../decisions/full-stores.md#repair-made-gets-fail) has the cures.

**Decay** has 60 keepers, of which 24 have room for one blob, as in full stores. Two with room die. Then some 100 copies rot on one stand-in, and are read, while another comes back empty at once. Then the two fullest die, and the next drains.
Notes are posted and listed meanwhile. Each listing must be whole, each store within its size, and each blob back at three copies in 150 s (600 s on the first run, as T7 then allowed).

| | 5d4b6d7 | 04c60b8 | 2298640 |
|---|---|---|---|
| Gets of stored blobs that got 503 | **167** of 13,362 | 0 | 0 |
| Blobs left with two copies by the rot and the empty disk; seconds until three | 3; **97** | 0 | 0 |
| Blobs left with three; seconds until four | 37; **over 150** | 16; 61 | 9; 3 |

Most of those 503s came of a poll that asks only eight strays of some twenty. The later runs had so many surplus copies that this fault took no blob under three, so they test that cure only by the fourth copy.
On the first run our checker took the 404s of `/v1/local` for rotten copies as false ones. We corrected it, and judged the same record again. A second reader found the correction right, and as strict.

### Tests that were changed

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The aimed run's checker | Yes. Its old disks could take all four holders of a new blob, which is N1. We traced the seven such blobs in four records, one of them a trial at 5d4b6d7 that the old checker fails. | The faults and load are the same. It excuses a loss only if every named holder was rolled back across the put and no disk had a copy just afterwards; a 404 never. A second reader found two holes, now closed, and eight doctored records fail. This round needed no excuse. |
| The storms' look for small views (2298640) | Yes. [The rule](../../docs/testing.md#what-is-excused) is that a keeper *saw* under five, and the judge did not look after the last second. Seed 7869 tells the same story either way, and the order ends its doubt in a second. | As strict as the rule. In 1,000 new seeds the added look saw something new in three, none with the one or two lost disks at which it matters. |
| The storms' excuse for clones (da73141, 04c60b8) | It demanded what N4 gives up, by its author's trace and another reader's; we did not trace it again. | **No, it is wider,** and for the second time after seed 8609 gave a false 404. It does not ask whether the double vote decided anything. But it is narrow: in those seeds it marked two names, of 39,697 puts. |

## Earlier rounds

| Code, machine | `half` | `faults` | Aimed | Full stores |
|---|---|---|---|---|
| 259f26b, shared | PASS; **253** of 1,901 lost (N1) | PASS | **FAIL**: two blobs, all holders rolled back | PASS, with 35 gets refused |
| 3efb508, starved: load to 471, 50 to 65% withheld | PASS; 9 lost (N1). A run on 18b4d58 was stopped in its fill. | **FAIL**: 14 answers of up to 17.7 s after 146 nodes restarted; 98.75% of puts at the end | **FAIL**: one blob, likewise | **FAIL**: four lost |
| f5fa135, idle VMs; run by the node's author, with no second reader | PASS; 225 blobs lost (N1) | PASS | PASS | |
| 55fa771, idle VMs | PASS; **390** of 1,900 lost (N1), as nine of 40 keepers died in a row. A second run's result was not collected. | PASS | PASS, by luck | |
| d229cb5, idle VMs | PASS; 134 lost (N1) | PASS | **FAIL**: one blob, likewise | |
| 408b2eb, starved: load 80 to 720, 14 to 51% withheld | **FAIL**: 93.9% of gets in time and 18% of puts before the loss, 94.1% of puts after; an answer in 14 s; 7 lost (N1) | **FAIL**: 36 blobs not read back in time, though on disk; five answers of up to 15 s; at the end 97.6% of gets, 63.5% of puts, 41% of 404s | **FAIL**: 3 blobs, likewise | |
| 1d0c320, busy | **FAIL**: 47% and 0.6% of puts before the loss; three arcs refused for good after it | PASS | The founder's death stopped five networks of five | |

- **Full stores** has 34 keepers, of which 24 have room for one blob: all but three of one window, and the next three. Half of the blobs go into that window. The three die, and after repair so do the two fullest beyond it.
  At 3efb508, 11 blobs were still short after 170 s, though keepers had room: full holders looked again only within an allowance ([storm.md](../decisions/storm.md#full-holders-once-more)).
- **Small fleets** passed at 3efb508 and 259f26b, with six late fourth copies each. Twelve networks of three to five keepers go through cuts in mid-put, emptied disks and restarts of everybody. A body hides a lost name, so at the end
  every body and one whole disk go, and all gets must say 503. A control on a89cced did too, but left 240 names on only some keepers. One lost disk once left a network of five in doubt to the end, as N2 now says. Networks of three never say 404 after one, so they prove nothing about S2.
- [annex.md](../decisions/annex.md) has the cures for 1d0c320. The founder's test has passed in every network that we judged since.
- **T4 was missed** in boots, crowds and mass crashes: up to 36,180 B/s on idle VMs, and 50,444 at 1d0c320. No verdict here judges it. It leaves out the messages that arrange repairs, so it is narrower than the contract's measure.
- **A cache can flatter *nothing lost*.** The lab reported 118 of the 134, and 336 of the 390, for it could still read the rest. We hashed the stores.
- Changed tests were reviewed each time. Those that had been loosened were [made strict again](../decisions/shape.md#two-tests-that-had-been-loosened), as were the takedown after a power cut (f373635; it now retries a failed start) and the excuses in the annex. `consortium-full` was looser than `consortium`, and was removed in 80c4551.
  Where both slices may have accepted a put, a mishap in either still excuses a 404. N2 was widened for a founder that dies at its first acknowledgement ([flakes.md](../decisions/flakes.md)).

### The aimed faults

Sixty nodes hold 6,000 blobs, and take some 230 calls a second, also before they are ready. Eight keys are mined into one slice and put; the fault
strikes at the last answer, and then everybody reads them. Cuts are silent, and caches hold one block.

| Aimed at | The fault |
|---|---|
| Names relayed late | The publisher, the holders and the first 6, 9 or 12 keepers are cut off or frozen. Or the whole window is killed, and two holders return empty. |
| The annex | 21 of the 24 keepers are cut off for the put. They return, knowing nothing, as the other three go, once with half of the annex. The journals show that these puts did use aliases. |
| Old disks | Two holders and four more keepers go back to disks from before the put. Being neighbours, they can be all the holders of another new blob. |
| Paced names | Thirty empty keepers join, and are twice cut off by themselves and asked for old blobs. |
| The door | Four nodes are flooded while two thirds of the fleet freeze and thaw. |
| The founder | In eight networks of seven it dies at the first acknowledgement. 40 s later come 32 puts and 32 absent keys. |

A checker of our own, of sixty lines, judged these records and the lab's too, and hashed the copies on the disks. It caught four faults that we planted in a record.
But for the excuse above it knows none for a loss, so we traced each by hand. Our scenarios and this checker are not in the repository.

**Not tried on real nodes:** forgetting, which takes six hours; power cuts; delay and loss; a tenfold growth; guests, orders, courses and a hung journal under these faults; a mix of versions. Nor does any of these runs judge T1, T2 or T4 under churn.

## Promises that docs/promises.md does not list

| Promise | Guarded by |
|---|---|
| Only members are heard; only publishers put; orders take hold; the API refuses strangers and foreign pages | The tests named in [security.md](../../docs/design/security.md), and `TestGuard` |
| A guest gets and puts, but owns nothing and is nobody's successor | `overlay/guests_test.go`, storms; no lab scenario |
| A listing of notes is complete or fails; a name is not stolen or rolled back | `course/names`, `TestNotesAreListedByLabelAndAreNoBlobs`; decay, above |
| Courses round-trip, resume, and send little after an edit | `course/acceptance` |
| Store and cache limits; a safe drain; copies on different campuses | `disk`, `node`, `placement`; the first two by decay |
| An overloaded node says 503 at once, to puts first, and an overload ends with its cause | `node/door_test.go`; by hand, the scenario `flood` |
| Forgetting a slice never causes a false 404 | `replica/forget_test.go`, the ledger's tests, storms |
| A rolling upgrade under load | By hand: the scenario `upgrade` |
| 6 MB idle, 300 MB when full; a fetch in 200 MB | Measured by hand |
| Every copy is hashed again within a fortnight | `TestTheScrubFindsACopyThatNobodyReads` |
| A stalled reader or upload is dropped; a newer data folder is refused; credentials renew | `api/stall_test.go`, `disk`, `member` |
| macOS, Windows and arm64 work | Only compiled, as the documents say |

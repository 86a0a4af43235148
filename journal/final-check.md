# The final check

An independent check of 1d0c320, made from the documents without reading the node. Each scenario ran once, unchanged. The 32-core
machine was running other fleets, and was 64 to 96% busy; our own small probes overlapped too. The waits mean little.

## Verdicts

    PASS faults, seed 2
    FAIL half, seed 3: puts taken (fill), puts taken (before), puts taken (after)

Safety held in both. Puts did not in `half`, and nothing has been fixed since.

| Promise | `faults` | `half` |
|---|---|---|
| S1, S2, S6, S7: right bytes, no false 404 | held | held |
| S3, S5: three copies | held, 3,550 blobs | held, 3,936 blobs |
| S4: nothing lost | held, 3,150 read back (not the last phase's 400) | held, 3,930 read back; 6 lost with all three holders (N1) |
| S8: answers in contract | held | held; but 11 large puts took 11 to 13 s, which only the lab's allowance for bytes excuses |
| T1: gets in 2 s | held, 100% of 3,758; 100% under churn, 99.2% in the crowd | held, 100% of 1,761; 99.4% after the loss |
| T2: right owners | held, 100%, at most 4 hops | no verdict; 99.65% at worst, at most 5 hops |
| T3: one ring in 40 rounds | held, 1.6 | held, 15.4 |
| T4: upkeep under 5,000 B/s | no verdict; **missed**: busiest 12,244 in the crashes, 50,444 in the crowd; 3,003 when calm | no verdict; **missed**: busiest 43,187; 2,252 when calm |
| T5: puts, and 404s | held, 100% and 100%; 404s were 69% during the mass crashes | **BROKEN**: 46.7% of 1,500 puts, then 0.6% of 334 |
| T6: puts after half vanish | | **BROKEN**: 96.2% of 1,200 |
| T7: repaired | held, 4 to 8 copies | held, 4 to 13 |

**The failures are of two kinds.** The first two came before any fault, while the machine had no idle time, a load average of up to 1,300 and
over 400 tasks blocked. Holders answered "busy". That is overload, though we cannot say how much of it the fleet's own retries made.

The third is not explained by the load at the time: the machine was then 30 to 48% idle, but for the first seconds. All 46 refused puts lie in three arcs
(`a584`–`a5d6`, `b594`–`bb53`, `ce97`–`cfc2`). No put in them was taken, and they still refused nearly two minutes after the loss. That looks like
N2, too few surviving seats. The overload before the loss may have left the rosters stale; the record cannot tell.

## By hand

`go run ./cmd/driftwood dev`, in a fresh clone with empty build and module caches, had its ring in about 40 s, and then put, crashed, got
(100 of 100) and healed. An interrupt left no process and no folder. On that network these all did as documented:

- The README's `put`, `get`, `where`, `publish` and `fetch`, and its addresses (by `curl`; no browser or player).
- Blobs of 0 bytes and 64 MiB, 413 for one byte more, 400 for a wrong body or key, `HEAD`, `Range`, `ETag`, notes and their limit, read-only WebDAV, exit codes 2, 3, 5 and 6.
- 403 for a foreign `Host`, a foreign `Origin` and a false order. A second publisher of a name was refused.
- 5 s after a takedown all 32 nodes said 410. 6 s after a revocation nobody listed the member. A drain left four copies elsewhere.

## Promises that docs/promises.md does not list

| Promise | Guarded by |
|---|---|
| Only members are heard; only publishers put; orders take hold; the API refuses strangers and foreign pages | The tests named in [security.md](../docs/security.md), and `TestGuard` |
| A guest gets and puts, but owns nothing and is nobody's successor | `overlay/guests_test.go`, storms; no lab scenario |
| A listing of notes is complete or fails; a name is not stolen or rolled back | `course/names`, `TestNotesAreListedByLabelAndAreNoBlobs`; the lab sends no notes |
| Courses round-trip, resume, and send little after an edit | `course/acceptance` |
| Store and cache limits; a safe drain; copies on different campuses | `disk`, `node`, `placement` |
| A rolling upgrade under load | By hand: the scenario `upgrade` |
| 6 MB idle, 300 MB when full; a fetch in 200 MB | Measured by hand; only memory for transfers has a test in `make test` |
| Every copy is hashed again within a fortnight | No test that we could find; since added, `TestTheScrubFindsACopyThatNobodyReads` |
| macOS, Windows and arm64 work | Only compiled, as the documents say |

Of the listed ones, T1, T2 and T4 are judged under churn only by lab scenarios that `make test` does not run, and `faults` and `half` do not judge
them there. Neither of these two cuts the network or drops unsynced writes. N3, N4 and N9 are exceptions to the README's plain "never *not found*".

## Two tests that their author changed

**The founder kept out of the churn (600a1cd): disclosed, but not as strict.** Before, the two spared nodes were chosen by id, so the founder was
often a victim. The test had found a real weakness, and the change avoids it, also under `-full`, whose first kill comes only after 20 s.
Its assertions on courses are untouched. We killed the founder of seven nodes, and 40 s later tried 32 puts and 32 absent keys:

| Killed, after the first put | Networks | Puts taken, and 404s |
|---|---|---|
| At once | 5 | **None**; in the two that we kept, none at 70 s either |
| 1 s | 3 | All |
| 10 s | 3 | All |

The acknowledged blob stayed readable. A write-off cured one network, and the founder's return another. So the gap remains, but is now shorter than
the second that the test waits, and the founder could probably go back into the churn. N2 named the case; it now says that one crash stops the whole ring.

**The small edit, from 64 MiB to 128 MB: a fair correction, but looser.** The aim, under 5% after a 1% edit, is for 2 GB, where it is unchanged.
With the documented cutter on the test's data, the edit costs 7.1% of 64 MiB and 2.8% of 128 MB. Of 30 other offsets, 17 and 1 are over 5%. So the
old test failed a correct program. But it was changed after it failed, and now allows 6.4 MB in place of 3.4. It still catches a resend of three
more parts. A bound in bytes would say more. The 64 MiB version was never committed, so we know it only from [courses.md](courses.md).

Both have since been [made strict again](shape.md#two-tests-that-had-been-loosened).

# The half-way check, at 854f7b1f

Somebody who wrote none of the code ran the cases, both checks of the promises and some new checks on real processes, and judged the changed tests. It took an hour.
The host was overloaded for the first 25 minutes (a load of 100 to 600 on 32 cores, and up to 31% stolen), and busy after that. **A pass counts, but no time here is a measure of speed.** Every first failure is listed.

## One wrong answer

**A reader in doubt gave 404 for an assistant's edition** that had been acknowledged 3.5 s before. It was one call of 74,426, in two runs of `everything-at-once.py`: `?edition=ID` at a follower, whose last look at the name had been unconfirmed.

`names.Registry.Edition` looks in the owner's series, which rightly lacks it. It then asks `History` about the newest edition that it knows, and that answers from the follow's list or a cache. A list up to a stale edition cannot have a later one, so it shows no absence.
A test of 10 ms reproduces it at 854f7b1f and at 51aabf68. It is in [the diff](the-half-way-check.diff), with the new scripts and one port.

No run had wrong bytes, a false 404 for a blob outside the contract's excuses, a wrong yes, or a loss that the judge does not excuse.

## The cases

| Which | Runs | Passed at once |
|---|---|---|
| The eleven that showed losses, wrong answers and regressions, in each mode and on seeds 811 to 813, with no port | 42 | 42 |
| The older cases, with the earlier ports and `narrow-uplink-hides-dead-copies` | 208 | 204 |
| Their other modes | 27 | 27 |
| `busy-links-starve-repair` (put and get) and `busy-processors-starve-repair` | 3 | 3 |

The shell scripts take no seed, so theirs are three repeats.

| First failure | 51aabf68 | Why | Afterwards |
|---|---|---|---|
| `wget-joins-editions-behind-a-caching-proxy` | Fails too | It was run without `GUIDE`, so with an old manual's nginx block | Passes with today's |
| `puts-hide-a-lost-blob-from-health`: no loss was reported | Passes | The script took 0.7 s to delete the four copies, and had each holder notice in turn. Three logged within seconds that the blob was safe again, so repair had saved it | Passed unchanged, and as a port that deletes all four first |
| `a-class-opening-notes-jams-the-public-site`: 26 of 200 waited over 6 s | Not run | Taken for starved cores, which were 97% busy | Passed |
| `page-features-blocked`: the consent could not be given | Passes | Taken for a starved browser | Passed |

Two passes have little margin. On seed 812 of `a-term-of-power-cuts`, 2 to 4 puts in 32 were refused from the 15th cut until a vouch, which the script allows where votes were not back between cuts. `busy-processors-starve-repair` took 57 s of its 70.

Of the cases for bugs that were still to be mended, those of GStreamer, s3cmd and the policed link pass. Six still fail, and three could not run, for lack of `promtool`, `mc` and `SRC`.

## The promises

35 of the 44 scenarios were played on seed 811, with some 635,000 calls and the ported judge.

| Promise | On starved cores | On cores with some room |
|---|---|---|
| P26, a margin of 1 or 2 | Broke in `margin-2-late`, by 503s that said "overloaded" or "too busy". Held in the others | Held in `margin-2-late` and `power-cuts` |
| P57, the margin in `status` | Held | Held |
| P13, four copies | Held, in `full` too. Its one earlier breach did not recur, and is still not traced | Held, in `overload` too |
| P9, an answer in 10 s | Broke in `margin-2-late`, with up to 17 s, at the worst of the host's load | Held |
| P24, puts and 404s in a calm | Broke in `margin-3`, and twice in `cuts`, by the same 503s | Held in both, in `cuts` at the third run |
| P30, three copies in a minute | Broke in `island`: 847 blobs had two in reach, for 75 s or so | Held. All were mended within about 40 s |
| P22, upkeep | Broke, as is known | Broke, with up to 12.5 KB/s in `storm` |

The first `power-cuts` ran out of its 15 minutes. The second took 14, and the operator was asked to vouch nine times, where three cuts were of all campuses. The judge allowed each.
The slow islands were the one that restarted and the one with a single old lab, whose blobs count as stranded and get a tenth of a busy processor. The island whose blobs were at risk mended them in 15 s. So the rule explains it, but the judge was left as strict as it is.

Both runs of `everything-at-once.py` also missed the 99% of 404s in a calm, with 169 of 182 and 182 of 185 ("too busy"). Their cores were shared with other checks.
That this is no regression is only partly shown: on one core beside up to twelve programs that never sleep, both 854f7b1f and 51aabf68 gave 600 of 600 404s and took every put.

## What the documents promise now, and the list does not

| Promise | What was done, under gets | Result |
|---|---|---|
| Copies of stranded blobs take a twentieth of a store at most, across restarts, and go after the heal | 15 labs split two campuses from three. One side restarted. Stores 12% and 40% full, three runs | Held: 5.0% at most. 90 s after the heal, 63 of 481 and none of 114 surplus copies were left |
| A blob at risk is repaired beyond that twentieth | Two labs died in the split | In 8 and 9 s, in the two runs that had such blobs |
| `health` names dark campuses. An away copy counts for no `ok-to-stop`. A write-off ends the wait | Two campuses were then destroyed | Held. Three copies 1 to 3 s after the order |
| A yes to a wipe lasts | 221 questions amid puts, cuts, pauses, restarts and drains on 12 full stores. 90 distinct yeses, for up to five labs, were checked against the disks four times a second | None went stale. Four labs were wiped, and 289 of 289 blobs read |
| Making way leaves three copies | The same run | None of 301 deletions left fewer. No blob stayed short |
| A listing names one edition, never a stale one, for any client. The old address gets 428 | 15 editions amid kills, wipes and cuts, by `/files/`, `/dav/` and `/s3/` | 581 listings right, 35 refused, 616 of 616 got 428 |
| An edition's path gives that edition's file | The same, and `everything-at-once.py` | **Broken once,** above |
| Each byte of a range is verified | The same, with 689 copies rotted | 1,830 right, 17 refused, one cut short with a right beginning |
| 12,500 revocations hold up no newcomer, and the revoked get nothing | Labs restarted meanwhile. The revoked came back by a lab that had been off, and by a new one | First files took 0.4 to 1.3 s. The revoked nodes were served nothing, and exited with the reason |
| Gets are refused last | The flood of puts in `overload` | 74% of puts were refused, and **6% of gets** too. In the flood of gets nearly every put was |
| A disk's queue puts gets first | `weight/spinning.py` with 20,000 copies a keeper, on three cores | No get was late or refused at the peak, nor beside a repair that took 78% of each disk |
| A disk serves about 30 gets a second, and the rest are refused at once | 30 a second for each keeper | **Not shown.** About 17 were in time, and 28% of all were neither in time nor refused within 200 ms, where the script allows 5 |

Two of the new scripts failed at first by their own fault. One demanded stranded blobs on a side that had mended them all, and one that revoked nodes stay up.

**Not checked:** the 12 hours of an away copy, and the five minutes of a starting lab; a surplus at full weight; a cold start in 15 s; the room for records; busy uplinks; a seek's time; the lapse of a reader's revocation; the page's publishing in a browser; a snapshot beside a battery; real mounts; the lab on many hosts; and a mixed fleet.

## A wipe amid an audit

The change at 854f7b1f closes the gap, by reading: an audit sets a file aside before it indexes it, and is not over until the inventory has been told.
On real processes, a blob's only copy was put by hand on a machine that was running, starting, draining, still being copied to, or had no right to store. In 24 rounds there were some 2,000 questions, and each of the 29 yeses came after another machine had the blob.
That seldom meets so narrow a gap, and **no test in the project fails reliably without the fix.** On a draining machine such a file was not copied elsewhere within 12 s in three rounds of four, and the answer stayed "cannot tell".

## The changed tests

| Test | Verdict |
|---|---|
| `TestABlobAtRiskSoonFindsALittleRoom` | As strict. It still fails without the bound on the gap between tries, for which it was written |
| `TestCrowdedStoresDeleteSurplusCopiesUnderTheCeiling` | As strict, by reading: the same limits, and it demands a surplus to begin with |
| The judge of neglect | **Weaker than the rule.** It owes a stranded blob no copy on a store that is over a third full, where the rule spares only the reserve, and it takes the node's word for the room that such copies use. Real stores that were 40% full did take theirs |
| The deleted tests of seniority and of loss | Covered. Five faults were planted in the window: noise taken for an overflow, an overflow ignored, a loss in a queue ignored, a spare copy with a get's aim, and no gain from age. `pull`'s tests caught each, but the third only by two tests of other things |
| `TestCutsNeverChange`, and the bytes of a large file | As strict. The old key is still pinned, and the limit grew by just the 2,684 bytes of proofs |
| The tests of the scrub and of the log's rewriting | As strict, and the log's is stricter. The scrub's share of a busy disk has a test, but its cycle of 72 hours on such a disk has none |

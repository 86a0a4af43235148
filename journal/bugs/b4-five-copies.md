# B4: a put leaves five copies or more (open)

**How it shows.** Found by an independent review of 7103b56: in an overload, and behind a cut between just two campuses.

**Cause,** traced in six simulated overloads. A put goes round a keeper that seems silent, and that one stores its copy all the same. Or two holders each have a copy made, since they miss each other or have yet to hear of one.
Each step is right for what its node knows, and to wait in its place would leave a blob at risk, or refuse a put.

**Attempts.** For some minutes after a put, a holder that took its copy from it gave that up if it was surplus, as a crowded store does: only after four others had hashed theirs.
Simulated, on hosts that stay 70% busy, 31 of 165 blobs have over four copies a minute after an overload (six seeds).

| The holder begins | Blobs with over four copies | Why it was undone |
|---|---|---|
| At once | 11 of about 280 (nine seeds) | It drew the overload out. In the trial `floods`, under 99% of the gets were in time afterwards. |
| After half a minute with no congestion | 32 of 213, and 20 two minutes later (eight seeds) | It gains little. The first holders had yet to hear of the fifth copy, or were still congested. |

On real processes that were frozen 93% of the time, the first also had a copy deleted, made again and another deleted within a second or so, as holders knew of different copies. A fifth copy costs only room, so it stays.

**Traced again,** copy by copy, in six simulated overloads: 41 of 249 blobs had over four. In 36 the put itself had four to six keepers store it, mostly asked before any had answered.
In the other five a holder had a second fourth copy made, since it had not heard of the first.
A put cannot tell a late keeper from a hung one, and must get past two of those. So a bound on how many it asks would refuse puts that are promised, and was not tried.
What would close it is a store in two steps, in which a body counts as a copy only once the put has named its keeper. That has not been built.

Behind the cut no deletion would last. A holder on one side cannot tell it from the death of the other, and needs three copies in its own reach. With three campuses that is five, unless two happen to be on the third.
Only counting a copy on another node's word would avoid that, and [S3](s3-false-holders.md) and [L8](l8-copies-counted-on-hearsay.md) show what that loses.

**Tests.** `TestAPutInAnOverloadLeavesFourCopiesAtMost` and `TestAPutBehindACutBetweenTwoCampusesLeavesFourCopiesAtMost` are expected to fail.

## On real processes

In the check's `overload` (seed 7201), 22 blobs of about 4,000 kept five copies, all put during the flood of puts. A log of each ask and each arrival shows 23.

| How | Blobs |
|---|---|
| The first three keepers were late, so two more were asked, and all five stored it | 17 |
| Keepers were given up as silent, and had stored it all the same | 6 |

We had hoped that a put could hold its fifth ask back while its node lags. But fourteen of those seventeen were made with no lag yet known, most within a second of the start, in the first moments of the flood.
A fixed wait would delay every put that meets two dead keepers, and leave the second row as it is. So nothing was changed, and it is a row in the known issues.

## The surplus now goes when its cause does

**No put can always stop at four.** It must succeed though two of the three keepers that it has asked die. It cannot tell those from two that have synced the blob and whose answers are late. So it asks two more, and five may have it.
A store in two steps only moves that doubt to the second step. Behind a cut between A and B, each needs three copies in its own reach. Four serve both only if two are on the third campus, which may have one machine.

**Fix.** A copy that a put has made is *young* until its blob has settled, and is deleted if it proves surplus, however empty the store is (`repair/young.go`). Three rules differ from the attempts above.

- A holder agrees only if it reaches four copies without that one. So nothing is deleted behind a cut, and nothing comes back.
- The request names all the holders, so that none replaces a copy for want of knowing another.
- The holders take turns by lot, and none while congested. When all tried at once, about one try in ten succeeded (simulated).

Simulated, on eight seeds: about 95% of the blobs that were put behind a cut had a surplus, and none did 90 s after the heal. A minute after a flood of puts, five seeds had none.
On the other three the surplus stayed or grew for the four more minutes that were played, on hosts that the usual load keeps 70% busy.

**Tests.** `TestTheSurplusOfPutsBehindACutGoesOnceItHeals` and `TestCopiesThatAPutDidNotHearOfLeaveNoSurplus`.

## Why no program can always stop at four

Three things are promised: each holder has three copies in its reach, the copies are on three campuses, and a put succeeds though two keepers die.

1. Let campus A be cut from B, and let C, which reaches both, have one machine. Three campuses need a copy on A and one on B. The holder on A reaches only A and C, so A needs two. So does B. That is five.
2. Let a put ask three keepers, and hear from one. If the other two are dead, it must ask two more. If they have synced the blob and their answers are late, it sees just the same, and so does the same. That is five.

With four machines on C, four copies could serve the first case, but only if the cut were known before the first three were placed, or copies were then moved. `TestAPutBehindACutBetweenTwoCampusesLeavesFourCopiesAtMost`, which has that layout, therefore stays marked.

## Youth was the wrong thing to keep

Youth was lost at a restart, and repair's own surplus was never young. So the check of everything at once still ended with over four copies of about 500 blobs of 1,900.

**Fix.** Any surplus copy is trimmed, which follows from the holders alone (`repair/surplus.go`). Two kinds stay: one that the next night needs, and one beside laptops, once the put's own record has been replaced.
Trimming goes in passes, at random times and from a random key, twenty seconds after the last machine came or went.

**Wrong guesses** (simulated). To ask only four of the other holders saved bytes, but the rest then did not know of each other, and made one copy in twelve again. And passes that all began at the lowest key foiled each other.

**Cost.** About 700 B/s of upkeep for as long as there is a surplus, if the account has room, and as much again for new records. A store that needs the room goes three times as fast. When all did, storm 80019423 did not come to rest. A second split costs as much repair as the first.

**Still open.** Trimming comes last in the account. After the storm of that check, other upkeep left it no room for 80 s, and 584 blobs still had a surplus at the count, 140 s after the storm (measured).
At the faster pace, twelve simulated labs were rid of 2,600 of 3,000 surplus copies five minutes after a heal. And on five seeds of sixteen the overload of `TestAPutInAnOverloadLeavesFourCopiesAtMost` outlasts its flood, so that test stays marked.

**Test.** `TestTheSurplusOfACutGoesThoughAllItsHoldersRestart`.

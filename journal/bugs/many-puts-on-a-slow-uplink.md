# Many puts at once over a slow uplink were all refused

**How it showed.** Eight puts of 2 MiB at once, at `--upload-limit 250KB`, all got 503 after sending 24 MB, so `git lfs push` did not end. So did thirty of 200 KB. Found by an independent check; 7103b56 does the same.

**Cause.** The puts shared the uplink, so each keeper seemed slow, and the put asked up to four more. Each then got under the 16 KB/s at which a transfer is given up.

**Fix.** Puts of over 256 KiB wait in line (`blobs/uplink.go`). As many send at once as the link has lately fed with 256 KB/s each, and at least one. One that is far smaller than those overtakes them. A keeper counts as slow only against its share of that link,
and while the link is full a put whose bytes flow asks no other. A put that waits is refused after its usual time if nothing ahead of it moves, or if it is processors that lag.

**A first form** lined up every put of over 2 KiB, and took the link's rate from how long each had taken. It also mended thirty puts of 200 KB. But an independent check found that long round trips,
slow syncs and hung keepers then narrowed the line on a fast link, so that puts were late or refused, and that 3 KB waited 40 s behind two large bodies.
Now only a body that is seen partway narrows it. A small one is seldom seen so, and has [a window of its own](#small-puts).

**Measured,** on real processes, once each. The eight took 70 s, of a least possible 67, and sent 1.01 times their bytes. With the cable that slow and no limit set they took 73 s.
Forty of 300 KB took 50 s (48). With round trips of 300 ms, or three keepers of nine hung, every put of 300 KB was taken within 5.1 s.

**Cost.** After a minute with no put, a burst begins with two large puts, until the first is sent or 0.4 s have passed. If their keepers hang, two more follow every two seconds.
The first put on an unknown link goes round a slow keeper a second or two later. No format or message changes.

**Tests.** `TestEightPutsAtOnceAreTakenOverASlowUplink`, `TestFortyLargePutsShareASlowUplink` and `TestASmallerPutWaitsForNoLargeOnes`.

## Small puts

**How it showed.** Of forty puts of 200 KB at 250 KB/s, one was taken (simulated). Each went to five keepers, and had ten seconds.

**Fix** (`blobs/window.go`). Time alone cannot tell a slow link from round trips or syncs, which was the first form's fault. So the window is wide, 4 MiB, and narrows to a quarter only when two keepers give up a body that none had quickly.
That put waits in line again. While bodies are seen to be slow, a put has the time of those beside it, and asks no further keeper for the ones that still lack bytes.

| Real processes, measured once each | Before | Now |
|---|---|---|
| 40 of 200 KB at 250 KB/s, whose bytes need 96 s | refused | all taken in 102 s, and in 107 on busy cores |
| Round trips of 400 ms, 100 of 50 KB, 16 at once | 15 s, the longest 2.6 s | the same |
| Three of nine keepers sync in 4 s, 64 of 200 KB, 32 at once | the longest 5.4 s | 5.6 s |
| A campus's disks hang, 96 of 200 KB, 32 at once | the longest 2.8 s | 3.5 s |

A first form took a slow sync for a slow link, and refused 12 of those 64. A keeper that has all its bytes, or a put that has had one quick receipt, now says nothing against the link.
It also timed a body from its put's start. A put that had long found no keepers then passed for a slow link, and was answered late in storms 8, 8100012 and 8100021. A body is now timed from its keeper's question.

**Cost.** A burst of over 4 MiB or 40 puts waits for its first ones: with round trips of 400 ms, the longest of 64 puts of 100 KB at once took 7 s. On a slow link the first window is sent in vain, so the last puts of a burst can miss their ten seconds beyond the bytes' time. On busy cores 2 to 5 of 40 did, and up to 18 of 100 puts of 30 KB, by up to 5 s. No format or message changes.

**Tests.** `TestFortySmallPutsShareASlowUplink` and `TestSmallPutsWhoseTransfersFailTogetherTakeTurns` fail without the fix. `TestSmallPutsDoNotTakeTurnsBehindSlowRoundTrips` fails with a narrow first window.

## A repeated put opened the line

**How it showed.** After one put of a blob that the keepers had, eight new ones of 2 MiB at 250 KB/s were all refused. Found by an independent check of the clients. The line had caused it.

**Cause.** Its receipt came at once, and was taken for a body that had been sent at tens of MB/s.

**Fix.** Only a keeper that has asked the publisher for the body tells of the link. The eight then took 69 s, of a least possible 67 (measured once). It costs nothing.

**Test.** `TestPutsOfWhatTheKeepersHaveSayNothingOfTheUplink` fails without the fix.

## An uplink of 1 Mbit/s

Found by an independent check of uploads, on real processes: `git lfs push` of twelve files of 3.9 MB had 98 of 100 puts refused, and gave up ten files. The fix above does not mend it.

| Simulated, one seed, before the changes below | At 125 KB/s | At 250 KB/s |
|---|---|---|
| Eight of 3.9 MB at once | all refused within 14 s | all taken |
| One of 3.9 MB, or of 1 MB | refused, with five or four keepers too slow | not run |
| Eight of 200 KB | all taken | not run |
| Forty of 200 KB | 22 refused | all taken |
| 100 of 30 KB | one refused, and the last answered 15 s beyond the bytes' time | all taken in time |
| 120 of 30 KB | four refused, and the last 17 s beyond it | not run |

**Causes, for large puts.** The first guess at the link outweighed what was seen, so even a lone put asked five keepers. A put that only waited behind another's bytes was taken not to use the link, which let more begin. And its time was extended only after more flowing than its deadline allowed.
Now a body that crawls ends the guess, holds every put's place, and keeps those beside it alive. A put whose bytes have flowed for three seconds has its time from when they last did.

**Causes, for small puts.** Their times were reckoned for 2 Mbit/s, and the first window took 33 s. Halving it only moved the refusals to another rate, which showed the real fault: each put's nearest keeper asks first, and so is quick even on a full link.
That widened the window, and had further keepers be asked. It also refused 33 of forty puts of 200 KB at 500 KB/s. Now only a put's second holder shows that it was quick.
Five kinds of burst at eight rates from 125 to 600 KB/s are then all taken in time (simulated).

**Cost.** The first window is 2 MiB, where it was 4. Large puts whose keepers hang make way after three seconds, where it took two.

**Tests.** `TestEightPutsOfFourMegabytesAreTakenAtOneMegabit`, `TestTheLastOfManySmallPutsOnASlowUplinkIsAnsweredInTime` and `TestBurstsOfSmallPutsAreTakenAtEveryRate`.

**What is left.** On real processes behind a cable of 1 Mbit/s, measured once each on busy cores and before the rule of the second holder: 120 puts of 30 KB were all taken in 126 s, where seven had been refused in 175 s. But five of eight puts of 1.5 MB were still refused, where seven had been.
The simulator refuses most large puts at 90 KB/s, and two of twenty of 300 KB at 125. 

**The cause of that.** Keepers tell of their progress piece by piece. A put that had shown none in three seconds was taken to wait for a hung keeper, so another began beside it, and both then ran out of time.
Now, on a link that has shown itself slow, a put keeps its place for as long as a keeper that has asked for the body has yet to answer. And its time counts from when any such put last moved.

Simulated, six kinds of burst are all taken from 90 KB/s up, where 33 puts had been refused. At 60 KB/s three kinds still lose puts. On real processes at 1 Mbit/s, by `--upload-limit` and by a shaped cable, eight puts of 1.5 MB
were all taken within 103 s, of a least possible 96, and twenty of 300 KB within 55, of 48 (measured once each). The cost is that on such a link a hung keeper holds up the line for up to seven seconds.
`TestPutsOfAThirdOfAMegabyteAreTakenAtOneMegabit` and `TestBurstsOfLargePutsAreTakenAroundOneMegabit` fail without it.

## Puts were answered late on a fast link

**How it showed.** With three nodes of five paused, the last of 190 puts of 10 KB got its 503 after 11.9 s on real processes, where 146db3c answered all within 7 s. With six disks of nine hung, the last of 100 of 200 KB took 15.7 s.
Found by an independent check of the window, which caused it. Storms 9201151 and 9201298 each left a put of 200 KB unanswered after 10.39 s, while datagrams were lost.

**Causes.** Nothing bounded a small put from the moment at which it came.

1. One that left the line got its whole time anew, and every receipt counted as movement for those that waited.
2. One body that took three seconds passed for a slow link, though a lost datagram does that too. Every put beside it then got eight seconds more, or over, even one that had its three holders. That was both storms.
3. A large put that had waited in line took the publisher's own copy for movement, and so had seven seconds anew: 12.1 s, with four keepers of five paused (simulated).

**Fix.** A small put ends nine seconds after it came, plus its bytes' time at 512 KiB/s. That moment moves only while it has bytes to send and the link is seen to be full.
It is if a body is seen to flow slowly, or if four keepers at once say that they lack bytes for which they asked two seconds before, and for as long as the line then keeps moving. A large put's own copy no longer makes up for its wait.

A first form counted six keepers that had not answered. At 40% loss that was met once in 20 seeds of the second test below, since the answers may be what is lost. By their own word, 1,079 slow bodies in 40 seeds never had over two beside them.

**Cost.** A burst that needs over nine seconds, on a link that never looks full, has its last puts refused where they were taken late. Of 50 simulated bursts at 60 KB/s to 1.5 MB/s, four lost puts, all of which needed 9.5 to 9.6 s:
one of 2, one of 4, one of 8, and 14 of 190. The rest were taken as before. No format or message changes.

**Tests.** `TestABurstOfSmallPutsThatCannotBeStoredIsRefusedInTime`, `TestSmallPutsAreAnsweredInTimeWhileDatagramsAreLost` and `TestLargePutsThatWaitedInLineAreRefusedInTime`. The last two fail on ten seeds of ten without the fix.

**A bug in the fix.** An independent check put 700 blobs of 5 KB over a cable of 3.2 Mbit/s, 160 or 190 at a time, and 449 and 501 were refused. The limit of 40 puts kept each body quick, so the link never looked full.
Each put then left the line just in time to send its bodies in vain. Now the link also counts as full if puts wait behind 40 others, and the first body of one takes a second or more. Then 2 and none were refused, as 1 and none had been before the fix (measured once each).
Without the condition of the 40, the test of lost datagrams failed on 20 seeds of 20. The cost, reckoned: a line behind 40 puts also gets longer than ten seconds where round trips or all syncs take that second, for as long as it moves.
`TestASteadyStreamOfSmallPutsIsTakenOverAFullUplink` fails without it.

**That cost is gone.** Round trips and syncs delay all bodies alike, and a queue spares the first. So a body now speaks against the link only if it took twice as long as the quickest of its burst.
The last puts of a line that needs over nine seconds are then refused in time. `TestALineOfSmallPutsBehindSlowRoundTripsIsAnsweredInTime` shows it.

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

## Still open: an uplink of 1 Mbit/s

Found by an independent check of uploads, on real processes: `git lfs push` of twelve files of 3.9 MB had 98 of 100 puts refused, and gave up ten files. The fix above does not mend it. The cause is not established, and no fix has been tried.

| Simulated, one seed | At 125 KB/s | At 250 KB/s |
|---|---|---|
| Eight of 3.9 MB at once | all refused within 14 s | all taken |
| One of 3.9 MB, or of 1 MB | refused, with five or four keepers too slow | not run |
| Eight of 200 KB | all taken | not run |
| Forty of 200 KB | 22 refused | all taken |
| 100 of 30 KB | one refused, and the last answered 15 s beyond the bytes' time | all taken in time |
| 120 of 30 KB | four refused, and the last 17 s beyond it | not run |

**Tests.** `TestEightPutsOfFourMegabytesAreTakenAtOneMegabit` and `TestTheLastOfManySmallPutsOnASlowUplinkIsAnsweredInTime` are expected to fail.

## Still open: small puts wait in line to be refused

Found by an independent check of the window, which caused it. With three nodes of five paused, the last of 190 puts of 10 KB got its 503 after 11.9 s on real processes, where 146db3c answered all within 7 s. With six disks of nine hung, the last of 100 of 200 KB took 15.7 s.

**Cause.** A put that leaves the window's line gets its whole time anew, and every receipt counts as movement for those that wait, even one of a put that will get only two. No fix has been tried.

**Test.** `TestABurstOfSmallPutsThatCannotBeStoredIsRefusedInTime` is expected to fail.

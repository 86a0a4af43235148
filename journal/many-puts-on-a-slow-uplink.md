# Many puts at once over a slow uplink were all refused

**How it showed.** Eight puts of 2 MiB at once, at `--upload-limit 250KB`, all got 503 after sending 24 MB, so `git lfs push` did not end. So did thirty of 200 KB. Found by an independent check; 7103b56 does the same.

**Cause.** The puts shared the uplink, so each keeper seemed slow, and the put asked up to four more. Each then got under the 16 KB/s at which a transfer is given up.

**Fix.** Puts of over 256 KiB wait in line (`blobs/uplink.go`). As many send at once as the link has lately fed with 256 KB/s each, and at least one. One that is far smaller than those overtakes them. A keeper counts as slow only against its share of that link,
and while the link is full a put whose bytes flow asks no other. A put that waits is refused after its usual time if nothing ahead of it moves, or if it is processors that lag.

**A first form** lined up every put of over 2 KiB, and took the link's rate from how long each had taken. It also mended thirty puts of 200 KB. But an independent check found that long round trips,
slow syncs and hung keepers then narrowed the line on a fast link, so that puts were late or refused, and that 3 KB waited 40 s behind two large bodies.
Now only a body that is seen partway narrows it. A small one is never seen so, and so small puts do not wait, and many at once can still be refused: `TestFortySmallPutsShareASlowUplink` is expected to fail.

**Measured,** on real processes, once each. The eight took 70 s, of a least possible 67, and sent 1.01 times their bytes. With the cable that slow and no limit set they took 73 s.
Forty of 300 KB took 50 s (48). With round trips of 300 ms, or three keepers of nine hung, every put of 300 KB was taken within 5.1 s.

**Cost.** After a minute with no put, a burst begins with two large puts, until the first is sent or 0.4 s have passed. If their keepers hang, two more follow every two seconds.
The first put on an unknown link goes round a slow keeper a second or two later. No format or message changes.

**Tests.** `TestEightPutsAtOnceAreTakenOverASlowUplink`, `TestFortyLargePutsShareASlowUplink` and `TestASmallerPutWaitsForNoLargeOnes`.

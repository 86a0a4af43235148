# Many puts at once over a slow uplink were all refused

**How it showed.** Eight puts of 2 MiB at once, at `--upload-limit 250KB`, all got 503 after sending 24 MB, so `git lfs push` did not end. So did thirty of 200 KB. Found by an independent check; 7103b56 does the same.

**Cause.** The puts shared the uplink, so each keeper seemed slow, and the put asked up to four more. Each then got under the 16 KB/s at which a transfer is given up.

**Fix.** Puts wait in line (`blobs/uplink.go`). As many send at once as the link has lately fed with 256 KB/s each, and at least one. A keeper counts as slow only against its share of that link,
and while the link is full a put whose bytes flow asks no other. A put that waits is refused after its usual time if nothing ahead of it moves, or if it is processors that lag.

**Measured,** on real processes, one run each. The eight took 70 s, of a least possible 67, and sent 1.01 times their bytes. With the cable that slow and no limit set they took 73 s.
Thirty of 200 KB took 74 s (72), eight of 1 MB at 100 KB/s 83 s (80), and forty of 1 MB on a cable of 600 KB/s 72 s (67).

**Cost.** After a minute with no put, a burst begins with two large puts, until the first is sent or 0.4 s have passed. On loopback 32 puts of 2 MiB took 3.2 s, and 3.4 before.
The first put on an unknown link goes round a slow keeper a second or two later. No format or message changes.

**Tests.** `TestEightPutsAtOnceAreTakenOverASlowUplink` and `TestManyPutsOfAnySizeShareASlowUplink`.

# A vouch that was given behind a cut left its gap, and did not say so

Found by a sweep of 800 fresh seeds.

**How it showed.** In storm 2000666 at bac5b18 (simulated), absent keys still got the 503 of a restart's gap 78 s after the last vouch.

**Cause.** Traced at a62d44f. Eleven cuts were in force, and the two vouches after the last power cut reached 17 and 3 machines of 70. A vouch names the runs that answer its roll call.
It cannot cover more: to a machine beyond the cut, it looks just like a vouch from before its restart, which must not count. But the command said that it covered "the restarts so far", and the storms' judge took it at its word.

**Fix.** A page of the roll lists who was asked or sought in vain. The command names those, and says to vouch again once they are in reach. The storms' judge demands that a gap ends after a vouch that reached every running machine. The storms' operator gives one in each calm, unless a disk was restored, as in that storm.
An independent check found that nothing then demanded the gap's end. So a storm whose last vouch was given behind a cut now ends with another, after which no such gap may last. It comes last, so that it excuses no false 404.

**Cost.** One more field in `GET /v1/roll` and in the command's JSON. Keepers far from the node's place on the ring, in a large network that is cut, may be missed without being named, since nobody in reach knows of them: that side would be the same if they had never joined. The command says that there may be others. That is among the known issues (`TestAVouchBehindACutNamesFarKeepersToo`).

**Tests.** `TestAVouchBehindACutNamesWhomItMissesAndASecondEndsTheGap` in `internal/sim/storm` replaces the test that was bound to that seed. `TestAVouchNamesTheKeepersThatDidNotAnswer` is the command's.

# B4: a put leaves five copies or more (partly open)

**How it shows.** Found by an independent review of 7103b56: in an overload, and behind a cut between just two campuses.

**Cause,** traced in six simulated overloads. A put goes round a keeper that seems silent, and that one stores its copy all the same. Or two holders each have a copy made, since they miss each other or have yet to hear of one.
Each step is right for what its node knows, and to wait in its place would leave a blob at risk, or refuse a put.

**Fix, in part.** For ten minutes after a put, a holder that took its copy from it gives that up if it is surplus, as a crowded store does: only after four others have hashed theirs.
Two that want to leave at once used to refuse each other again and again, so one now gives way by lot. Nobody begins until it has seen no congestion for half a minute.

**Cost.** Those hashes, and a new key record. The copy that goes may be one that the put's answer named. No format or message changes.

**Left.** That mends a put that met a slow keeper, and little of a long overload. Simulated, on hosts that stay 70% busy, 32 of 213 blobs had over four copies a minute after the overload, and 20 two minutes later (eight seeds).
Their first holders had yet to hear of the fifth copy, or were still congested. We first let them begin at once. That left 11 of about 280 after a minute, but it drew the overload out:
in the trial `floods` under 99% of the gets were in time afterwards, so it was undone.

Behind the cut nothing has changed. A holder on one side cannot tell it from the death of the other, and needs three copies in its own reach. With three campuses that is five, unless two happen to be on the third.
Only counting a copy on another node's word would avoid that, and [S3](s3-false-holders.md) and [L8](l8-copies-counted-on-hearsay.md) show what that loses.

**Tests.** `TestAPutThatGoesRoundSlowKeepersEndsWithFourCopies`. `TestAPutInAnOverloadLeavesFourCopiesAtMost` and `TestAPutBehindACutBetweenTwoCampusesLeavesFourCopiesAtMost` are expected to fail.

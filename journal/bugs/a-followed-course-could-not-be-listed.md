# A followed course could not be listed on a slow link

**How it showed.** With round trips of a second, S3 listings of a followed course always got 503, and those of any other did not. Found by an independent test of the fix that refuses listings in doubt.

**Cause.** A lookup of a followed course is cut short, so that its files open soon with no network. That left it in doubt.

**Fix.** A listing looks such a name up again, with all the time that its call has left.

**Cost.** With no network, its refusal takes one lookup longer. Not measured.

**Test.** `TestAFollowedCourseIsListedOnASlowLinkButNotOffline` in `internal/gateway/follows`.

# In a gap the web page could not name a new course

**How it showed.** After a one-campus network had restarted, "Name it" said to retry, though `PUT /v1/courses/NAME` worked. A mistyped name was retried for minutes.
Found by an independent check of the clients and connectors, in the first version of the gaps.

**Cause.** The page went on only after a 404, and an unknown name's 503 did not say that it was a gap.

**Fix.** That 503 now carries the gap, so commands fail at once and say why. The page takes it for "nobody knows this name".

**Cost.** None.

**Tests.** `TestPublisherNamesACourseInAGap` and `TestNamesArePublishedInAGapAndAnUnknownOneSaysWhy`.

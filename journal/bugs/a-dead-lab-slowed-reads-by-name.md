# One dead lab slowed every read by name

**How it showed.** With one lab of twelve dead, a cached file of a shared course took 1.5 seconds by name in place of 0.075, and 2.4 by S3 (measured). Found by an independent check of clients' records.

**Cause.** Each listing waits 400 ms for a lab that has left the view, in case a cut has just healed. A shared course took two listings, one after the other.

**Fix.** A node lists the editions of the assistant that it remembers beside the owner's. The medians fell to 0.69 and 1.43 seconds (measured once, on a busy machine).

**What stays.** A listing still waits those 400 ms, for twelve hours. A shorter wait would miss a distant lab that went on beyond a cut.

**Cost.** One listing in vain after a change of assistant.

**Test.** `TestAReaderOfASharedCourseWaitsForOneListingOnly` in `internal/course/names`.

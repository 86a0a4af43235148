# Reads by name and LFS batches were refused after 12 seconds

**How it showed.** On a lab that was cut off, a pinned file and a download batch were refused after 11 to 12 s. Found by an independent check of clients' requests.

**Cause.** Listings and searches for copies each took a fresh 8 s. After the deadline every further step got one more second, though the last had failed. A pinned read first looked through the newest edition.

**Fix.** Those calls go by the request's deadline. Once a step has failed beyond it, later ones get no time, until bytes arrive again. A pinned read opens only its own edition.

**Cost.** A call that would have succeeded after ten seconds is refused. Not measured.

**Test.** `TestAListingAndASearchForCopiesGoByTheirCallsDeadline`, `TestStepsThatFailInTurnShareOneDeadline`, `TestAPinnedEditionNeedsNothingOfTheNewest`.

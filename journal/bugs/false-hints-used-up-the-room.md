# False hints used up the room for a true one

**How it showed.** Only in a test: 30 false hints with manifests of 1 MiB took all the room that a node has for requests, so that others got 503.
An independent check of the clients read that in the code. Its three runs on real processes did not show it.

**Cause.** Each list of parts held its room until the request ended, long after its lie had been found out.

**Fix.** A list holds room only while it is being read. It costs nothing.

**Test.** `TestALieThatIsFoundOutHoldsNoRoom` in `internal/course`.

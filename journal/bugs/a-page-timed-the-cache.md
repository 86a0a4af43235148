# A published page learnt what the reader's node had read

**How it showed.** A publisher listed another's blobs in its own course, beside a page that timed them and took the result to another site by navigating there. It was right for 12 of 12, on a node with `--private`.
Found by an independent check of the clients.

**Cause.** A manifest can list any key, the cache is shared by all courses, and no policy stops a page from navigating itself.

**Fix, in part.** A node with `--private` runs no script of a published page. That costs its user the courses that need scripts.

**Still open** on other nodes. To drop scripts there would break those courses for everybody. A cache for each course would not do, since a node's durable copies and its neighbours' caches are faster too,
and it would fetch again what two editions share. Neither was built.

**Tests.** `TestAPageCannotProbeWhatAPrivateNodeHasRead` in `cmd/driftwood`, and the expected failure `TestAPageCannotProbeWhatItsNodeHasRead`.

**Since then.** Scripts [need consent](../decisions/consent-to-scripts.md), and the test passes unmarked.

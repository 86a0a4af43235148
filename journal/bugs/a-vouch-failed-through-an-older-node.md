# A vouch failed through an older node

**How it showed** (measured, on real processes, by an independent test of the roll call). With the authority's program upgraded before the labs, `vouch` signed nothing after a power cut, and exited 3.

**Cause.** It had begun to ask for statements, to look for proof of a restore, and took the 404 of a node without that call for a failure.

**Fix.** That counts as silence. A vouch rests on the operator's word, and goes on. A write-off replaces nothing, and says why.
The other way round cannot be mended here: an older `write-off` signs no order that replaces a quorum. The changelog says to upgrade it.

**Test.** `TestAVouchNeedsNoStatements`.

# An offline search missed a followed course

**How it showed.** It happened once in two tries, after a restart. Found by an independent test of the page in Chromium.

**Cause.** The page searched only the node's copy of the catalogue. Why that lacked the course was not traced.

**Fix.** While the catalogue is not complete, the page searches the followed courses too. `driftwood search` does not.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser. A proxy plays the empty catalogue.

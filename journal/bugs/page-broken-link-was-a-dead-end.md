# A broken link in notes left no way back

**How it showed.** An error replaced the whole course. Found by an independent test of the page in Chromium.

**Cause.** The notice offered only a search.

**Fix.** It has *Back to the course*.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

# A followed course did not open once it was withdrawn

**How it showed.** Its card led only to "no longer available". Found by an independent test of the page in Chromium.

**Cause.** The card led to the name.

**Fix.** It leads to the kept edition's key, as does a link under the refusal.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

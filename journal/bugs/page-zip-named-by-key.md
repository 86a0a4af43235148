# A course's zip was named by its key

**How it showed.** So was the folder inside it. Found by an independent test of the page in Chromium.

**Cause.** The page asks by the edition's key, which has no name.

**Fix.** It passes the course's name as `filename`.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

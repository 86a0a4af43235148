# The page did not say what was wrong with a key

**How it showed.** A key in capitals, or with 63 or 65 digits, matched no course. Found by an independent test of the page in Chromium.

**Cause.** Only exact keys were recognised.

**Fix.** Capitals open, and a wrong length is named.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

# A path typed after a course's name was dropped

**How it showed.** `NAME/week-2` opened the top of the course. Found by an independent test of the page in Chromium.

**Cause.** Only the matching course was used.

**Fix.** The path is opened, or said to be missing.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

# *Open in a new tab* left the edition that was shown

**How it showed.** It went to the newest, and could get 404. Found by an independent test of the page in Chromium.

**Cause.** Pages open by name, to keep their saved answers.

**Fix.** If the name has moved on, the page opens by its edition's key.

**Cost.** Such a page needs a consent of its own. If the name takes over 0.8 s to look up at the click, the last answer holds.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

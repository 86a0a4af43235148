# Notes that were out of reach never loaded

**How it showed.** The frame promised to try again, and did not. Found by an independent test of the page in Chromium.

**Cause.** Its sandbox forbids a refresh.

**Fix.** The page reloads the frame.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

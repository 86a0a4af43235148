# *Open* showed the edition before the one just published

**How it showed.** The course had been viewed during the upload. Found by an independent test of the page in Chromium.

**Cause.** An open course keeps to its edition, and the address did not change.

**Fix.** *Open* opens it afresh, and an open course says at once that it has changed.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.

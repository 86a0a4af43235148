# One new file dropped a course's other twenty

**How it showed.** A lecturer chose one file under *New files*, and students were left with that alone. Found by an independent test of the page in Chromium.

**Cause.** An edition replaces all files, and the page did not say so.

**Fix.** It compares the choice with the newest edition, and asks before anything is lost.

**Cost.** One listing for each folder that both have.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.

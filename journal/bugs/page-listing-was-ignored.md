# A replaced course stayed unlisted

**How it showed.** *Let anybody find it* was ticked, to no effect. Found by an independent test of the page in Chromium.

**Cause.** Empty fields were left out of the change, and `false` counted as empty.

**Fix.** The box is sent whenever it differs, and the question says that the course will be listed.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.

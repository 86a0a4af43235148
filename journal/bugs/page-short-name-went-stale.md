# The suggested short name outlived its files

**How it showed.** After a second choice the name stayed `n-txt`. With no name, the title was dropped in silence. Found by an independent test of the page in Chromium.

**Cause.** A suggestion was taken for typed text, and files with no name have no description.

**Fix.** The suggestion follows the choice, and the page asks before it drops a description.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.

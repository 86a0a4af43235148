# Publishing reset a description that was being typed

**How it showed.** The text went back in silence. Saving a description likewise dropped the chosen files. Found by an independent test of the page in Chromium.

**Cause.** Each change drew all the forms anew.

**Fix.** The form for files and every changed field are carried over.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.

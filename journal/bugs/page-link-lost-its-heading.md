# A link to a heading in other notes opened at the top

**How it showed.** It was `notes.md#résumé`. Found by an independent test of the page in Chromium.

**Cause.** The page's own address had no place for the heading.

**Fix.** It follows a second `#`.

**Cost.** None.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

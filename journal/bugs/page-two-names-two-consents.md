# A course's two names had separate consents and saved answers

**How it showed.** Answers saved under `NAME` were gone when a search opened `NAME@ID`. Found by an independent test of the page in Chromium.

**Cause.** Consent and origin go by the name as it is written.

**Fix.** The page uses whichever name has been allowed, once the node confirms that both are one course. Moving all to one origin would have lost the answers saved at the other. A bare `/files/` link under the other name still shows the notice, which leads to that page.

**Cost.** One lookup. Offline, it can take 8 s until the box is ticked.

**Test.** `TestThePageLeadsAStudentToWhatWasAskedFor`, in a browser.

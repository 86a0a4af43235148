# The light stayed green over a frozen node

**How it showed.** After 70 s it still said "All is well". Found by an independent test of the page in Chromium.

**Cause.** The call had no time-out.

**Fix.** After 12 s of silence the light says that Driftwood does not answer.

**Cost.** None.

**Test.** `TestThePageBlamesOnlyWhatIsAtFault`, in a browser.

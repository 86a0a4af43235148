# H9: naming a course was answered late, or never

**How it showed.** Behind a cut, six calls of `PUT /v1/courses/NAME` were answered one after another, ten seconds apart. On a hung disk there was no answer. Found by an independent review of 7103b56.

**Cause.** The call had no deadline, and all titles waited for one lock.

**Fix.** It has one deadline, for its turn, its listings, its puts and the disk. Its listings go side by side, and only calls for the same title, or one that hashes alike, take turns.

**Cost.** A publication that would have succeeded after ten seconds is refused. Its last put may still end well, so the error says that the edition may be seen.

**Test.** `TestNamingCallsAreAnsweredInTenSecondsHoweverManyWait`.

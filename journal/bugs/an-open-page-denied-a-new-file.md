# An open page denied a file of the next edition

**How it showed.** With a course open, an edition added a file. Its link, opened in the same tab, said "Nothing is published there" until a reload. Found by an independent test.

**Cause.** The page keeps to the edition that it opened, so that a lecture cannot change as it plays. It took that edition's 404 for the course's.

**Fix.** After any lasting refusal from the open edition it asks again by name, and shows the newest. Only the node, which knows whether that is confirmed, now says that a file is absent.

**Test.** "a file of the next edition" in `TestThePageLeadsAStudentToWhatWasAskedFor`, in Chromium.

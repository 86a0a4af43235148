# A correction opened a sealed exam

**Found by** an independent reading, and shown on real processes.

**How it showed.** A lecturer opened an exam by mistake, and withdrew that edition, so that readers were told again that it was sealed. The new paper, published as a correction, was open to the class at once.

**Cause.** The next edition took its seal, like its readers, from the envelope that was made last. That was the withdrawn opening.

**Fix.** It is sealed if either that envelope or the edition that the course shows is, and then has a new salt. If the latter may only be late, `publish` says to retry.

**Test.** `TestAnExamWhoseOpeningWasWithdrawnStaysSealedWhenItIsCorrected`.

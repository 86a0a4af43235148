# A lecture broke off after the link was back

**How it showed.** A laptop's link dropped for 35 s, and its player went on from the parts that had been read ahead. Half a minute after the link was back, the answer ended at 21 of 42 MB.
Found by an independent check of the clients.

**Cause.** A part that was read ahead spent its 15 s of tries at once. Its error was kept, and handed over a minute later, when the part was needed.

**Fix.** A reader that meets "retry later" in what it had read ahead starts afresh at that offset, as after a seek. So the parts behind it are read ahead again too, and so is an inner list that failed.
A part that fails when it is needed ends the answer, as before.

**Cost.** If the part really cannot be had, the answer ends up to 15 s later. Up to seven parts that had come are got again, from the cache if there is one. No format or protocol changes.

**Test.** `TestAPartThatFailedAheadOfNeedIsGotAgain`.

# A takedown went ahead in doubt

**How it showed.** The operator's campus was cut off, and a new edition's `exam.txt` leaked the answers. `authority takedown DIR algebra/exam.txt` erased the *old* edition's file for good, and exited 0.
And with one part of a film out of reach, the command left out the film's sum without a word. Found by independent checks of the operator's commands and of the clients.

**Cause.** The command resolved a name as a reader does, with a warning. It took any failure to read a file for a false sum.

**Fix.** By path, either doubt is exit code 4 before anything is signed, and the error gives the key that needs no such answer. By its key a file always goes, or its publisher could
protect it by withholding a part. The command then says that the sum was left.

**Cost.** In a gap, a takedown needs the edition's key in place of the name. No format or protocol changes.

**Test.** `TestNoTakedownIsSignedInDoubt` in `cmd/driftwood`.

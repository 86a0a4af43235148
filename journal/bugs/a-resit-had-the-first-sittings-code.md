# A resit had the first sitting's code

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** An exam was opened, shut by a revert, and published again with `--sealed`. It had the same ciphertexts, and the code that had been read out opened it.

**Cause.** A salt was drawn only if the last roster was not sealed. A revert seals the roster, and keeps a salt that readers have seen opened.

**Fix.** That state has a name, *Resealed*, and new files leave it with a new salt.

**Cost.** The first publication after a rehearsal sends all its files, and has a new code.

**Test.** `TestFilesThatWereOpenedGetANewCodeWhenTheyAreSealedAgain`.

# An `api-token` of zeros was kept for ever

**How it showed.** With the file as a power cut may leave it, the node took the zeros for its token. No call could send that, and the monitor's token was the same on every such node. Found by an independent test of files as they are really saved.

**Cause.** Only an empty file counted as damaged.

**Fix.** A token that is not one line of text is replaced.

**Cost.** None.

**Test.** `TestADamagedTokenIsReplaced`.

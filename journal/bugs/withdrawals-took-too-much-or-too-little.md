# Withdrawals took too much, or too little

**Found by** an independent test of the change that has a withdrawal compare plaintexts.

- A book was published in the clear by mistake, and then for its class. To withdraw the clear edition took the restricted one too. A clear edition now takes no encrypted one with it. The reverse stays. Test: `TestWithdrawingAnEditionThatWasPublicByMistakeLeavesItsRestrictedSuccessor`.
- An edition that differed only by `chmod +x` counted as the same files, since the comparison left the kind of a file out. Test: `TestAFileThatHasBecomeAProgramIsAnother`.

**Open.** After `authority replace` the new key cannot open earlier envelopes, and `twinsOf` takes that for "other files". So solutions that were sent under both keys stay readable in the earlier edition, and nothing says so. ff820281 has it too.
The files cannot be compared, but the command could name the editions that it could not look into. There was no time for that, and no test is marked.

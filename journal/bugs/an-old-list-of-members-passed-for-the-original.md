# An old list of members passed for the original (open for a folder that has served)

**How it showed** (measured, on real processes, by an independent test of [the roll call](../decisions/the-gap-comes-first.md)). `members.log` was damaged, and the operator copied an early backup over it, as the error advised.
A true write-off behind a cut then took its roll for complete without `--not-restored`, and the later keepers denied 16 of 16 blobs.

**Cause.** The seal had the list's inode and birth, which a copy in place keeps. We had thought only of whole folders being put back, which changes the key's file too.

**Fix.** A tally beside the seal gets a byte for each line, and a list with fewer lines is no original. It needs no lock, and unlike a length it still tells once the list has grown again.
The command also asks for `--not-restored` if a machine that answers, or that a history names, is not on the list.

A folder that was copied to an enrolment server also stayed the original while the copy admitted members. Now one that has made tokens which may store, and has never redeemed any, is no original.

**What is left.** If only the copy made tokens, no byte of the original differs from one that was never copied. Nor does one if it served before it was copied. Only a stranger in reach shows that, so the manual says which folder to use. The same goes for a tally that is put back with the list.

**Tests.** `TestAListOfMembersThatIsPutBackInPlaceIsNoOriginal`, `TestAFolderWhoseTokensMayBeRedeemedAtACopyIsNoOriginal` and `TestAStrangerShowsThatTheAuthoritysListIsOld`.
`TestAFolderThatServedBeforeItWasCopiedIsNoOriginal` is marked. To doubt every folder that has an unused token would pass it, but the folder that `init` made, and that serves, must need no `--not-restored`.

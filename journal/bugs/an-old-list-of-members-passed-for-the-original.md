# An old list of members passed for the original

**How it showed** (measured, on real processes, by an independent test of [the roll call](../decisions/the-gap-comes-first.md)). `members.log` was damaged, and the operator copied an early backup over it, as the error advised.
A true write-off behind a cut then took its roll for complete without `--not-restored`, and the later keepers denied 16 of 16 blobs.

**Cause.** The seal had the list's inode and birth, which a copy in place keeps. We had thought only of whole folders being put back, which changes the key's file too.

**Fix.** A tally beside the seal gets a byte for each line, and a list with fewer lines is no original. It needs no lock, and unlike a length it still tells once the list has grown again.
The command also asks for `--not-restored` if a machine that answers, or that a history names, is not on the list.

A folder that was copied to an enrolment server also stayed the original while the copy admitted members. Now one that has made tokens which may store is the original only while `authority serve` holds a lock in it, and has redeemed one.
Our first rule asked only for a redemption, and missed a folder that served and was then copied. To doubt every unused token would have burdened the folder that does serve.

**Cost.** While the enrolment server is down, a write-off that replaces a quorum needs `--not-restored`.

**What cannot be mended.** If only the copy ever made such tokens, or the server has come back to the old folder, that folder is byte for byte one that was never copied, and must work. It is a restored authority, which only a stranger in reach shows. The same goes for a tally that is put back with the list.

**Tests.** `TestAListOfMembersThatIsPutBackInPlaceIsNoOriginal`, `TestAFolderWhoseTokensMayBeRedeemedAtACopyIsNoOriginal` and `TestAStrangerShowsThatTheAuthoritysListIsOld`.
`TestAFolderThatServedBeforeItWasCopiedIsNoOriginal` was marked.

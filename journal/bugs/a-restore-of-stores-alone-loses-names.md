# A restore of stores alone loses names

**Open. Found by** an independent test of the operator's tools.

**How it shows.** 47 of 48 labs got only `store/` back, as the guide advised. Every blob and note was on four disks, and `health` said that all was well. 25 and 31 of 48 names did not open, in two runs. With whole folders restored, all did.

**Cause.** A note counts only with its proof, the signatures of its author and witnesses, so that no keeper can forge another's. The proof lives in the journals of its keepers, and not in the note's file. A holder that has only the file can say where it is, and `Index.Learn` passes that over.

**Done so far.** The guide now has whole folders restored after a large loss, and the backup kept until courses open. That removes the advice which led here, but is no fix.

**What a fix needs.** Holders must keep each note's proof under `store/`, which is a change of the data's format, with a migration that copies the proofs from the keepers' records. Taking a note without its proof is no way out: any keeper could then forge a claim. There was no time for it.

**Test.** `TestANoteIsListedAgainOnceEveryKeeperHasOnlyItsStoreBack` is marked.

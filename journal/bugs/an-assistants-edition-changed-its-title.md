# An assistant's edition changed its title (open)

**How it showed.** Under kills, pauses and cuts, four confirmed edition numbers were each seen with two titles or descriptions, in about 19,600 reads. No acknowledged change was lost. Found by an independent check of a record of requests.

**Cause.** An assistant's record has only files. Readers give it the terms of the owner's newest record (`join`). An owner's change that was refused can be stored after the assistant has taken a higher number, and then changes that edition's terms but not its ID. The test plays that order. The same load showed five more in four runs, all of them an assistant's.

**Why it is open.** Such an edition is no longer answered with 304, which could have kept an old title alive. But `If-Match` still does not see the late change, and no more was tried. The assistant cannot finish the owner's change, since only the owner can post its records. Its record could name the owner's that it saw, but that is a new format, and a hostile assistant must not be able to bring back old terms by it. An ID that also had the owner's number would change every pinned address.

**Test.** `TestAnAssistantsEditionKeepsItsTitle`, and `TestAnAssistantsEditionIsNeverCalledUnmodified` for the 304.

# W10: a note was taken under a key that was not a note's

**How it showed.** A note's header gives the first 22 bytes of its key, and nothing made those look like a note's. So a body could pass for a *blob* whose key it matched in the last 10 bytes alone.
That is 80 bits of work to displace a chosen blob, where it should be 256, and none to store a note that escapes the rules for notes. No client was given such bytes,
since a get compares the whole hash. Found by an independent review of 7103b56.

**Cause.** `Hasher.Matches` looked at the body, and not at the key.

**Fix.** A body matches as a note only under a note's key.

**Cost.** None. No honest node has stored such a body.

**Test.** `TestANoteMatchesNoKeyOfABlob` in `internal/blob`.

# On Linux an upgrade counted as a reboot

**How it showed.** An independent test of upgrades replaced the program of six labs together. All lost their votes, and puts and 404s waited for a vouch. It was never released.

**Cause.** A run note's checksum covers the text of its file's identity, and the fix for [file systems without births](file-systems-without-births.md) changed that text. No test had a note of the last release.

**Fix.** While the data folder has no `journal.run`, which every new run leaves, a note is also checked against the former text.

**Cost.** One `statx` at the start, not measured. That one start tells a copied data folder no better than the last release did.

**Test.** `TestANoteFromBeforeAnchorsIsReadUntilTheFolderHasOne` writes the note byte by byte.

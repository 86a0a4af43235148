# An upload's plan lay outside the bound on memory

**How it showed.** A review of the code found that `/v1/folders/plan` parsed 32 MB of JSON with no room. Only the node's own user can call it.

**Cause.** It was never charged, and the files were counted only once they were parsed.

**Fix.** It takes room by its length, and counts the files first.

**Cost.** The text is scanned twice, and large plans take turns. Not measured.

**Test.** `TestAPlanOfTooManyFilesIsRefusedBeforeTheyAreParsed`. No test shows the room.

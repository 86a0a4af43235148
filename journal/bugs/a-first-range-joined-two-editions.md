# A range from byte 0 joined two editions

**How it showed.** curl got a file's end from edition 1, and then its start from edition 2. Found by an independent test of the connectors.

**Cause.** `/files/` held that a range from the first byte continues nothing.

**Fix.** It is judged like any other range, unless it covers the file or is a player's.

**Cost.** Such a range now reads the course's history, and gets 428 in a gap and 503 offline.

**Test.** `TestARangeByNameMustSayWhichFileOnceThereWasAnother`, which had demanded the 206.

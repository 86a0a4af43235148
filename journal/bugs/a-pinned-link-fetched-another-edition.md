# A pinned link fetched another edition

**How it showed.** `fetch` of a link with `?edition=1-…` exited with 0 and the bytes of edition 2. `ls`, `check`, `follow` and the search dropped the pin too. Found by an independent test of the commands.

**Cause.** Four callers each cut a link apart in their own way, and none read its query.

**Fix.** `names.ParseRef` reads a key or a name, a path and a pin, for all of them. A pin leads to that edition's key. `follow` refuses one, and the commands refuse one that is malformed.

**Cost.** A command lists the course's editions for a pinned link. Not measured.

**Test.** `TestALecturerLooksAfterACourseAndAStudentFindsIt` in `cmd/driftwood`.

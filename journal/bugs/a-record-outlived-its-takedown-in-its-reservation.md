# A record outlived its takedown in its reservation

**How it showed.** After the takedown of an edition's record, any reader still got its text from the note that had reserved its number. Found by an independent test of [the fix that put it there](a-new-laptop-undid-a-withdrawal.md).

**Cause.** That note has another key.

**Fix.** `takedown` reads a note, and if it is a record, takes its reservation down too. If the record cannot be read, only its own key goes.

**Cost.** One more key in the order.

**Test.** `TestALecturerLooksAfterACourseAndAStudentFindsIt` in `cmd/driftwood`.

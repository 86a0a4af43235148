# Two machines with one credential undid each other's edition

**How it showed.** One machine named new files while the other changed the description. Both got 200 and the same number, even with one `If-Match`, and the course lacked one of the changes, in 60 rounds of 60.
Found by an independent test of the commands. `DELETE` also ignored `If-Match`.

**Cause.** Only a shared course looked for a rival after posting, and the notes by which two machines took one number were the same bytes.

**Fix.** One protocol for every change, in `names/commit.go`, replaces the one for shared courses. It is Paxos with the edition's number for the ballot: reserve the number with a note of one's own, list, post the record, list again.
A machine that loses before it has posted begins again after a random pause. Every call that changes a course takes the conditions.

**Cost.** Two more rounds of listings in each change of a course that is not shared. Numbers are skipped after a tie, and a call that overlaps another may get 503. Not measured.

**Tests.** `TestTwoMachinesWithOneCredentialUndoNothingOfEachOthers`, `TestNoAcknowledgedFilesAreUndoneWhicheverNotesTurnUp` and `TestEveryChangeHonoursItsCondition` in `internal/course/names`.

# An assistant's edition rested on a grant that was refused

**How it showed.** A cut fell within `share`, which got 503. The assistant saw the grant, moved to another campus and published. Nodes there confirmed the old edition.
If the owner repeated `share` there, his edition was undone for good. Found by two independent tests of names under cuts.

**Cause.** A listing also shows notes that were never acknowledged. Readers and the owner look for an assistant's editions only if they see the grant.

**Fix.** Once a record with a grant is acknowledged, the owner's node posts an empty note under its number. An assistant signs only if such a note is as new as the grant, and newer than the course's last withdrawal.
A grant that was ending and is given again counts as a new one. Earlier versions posted that same note for every edition, so their grants hold.

**What would not do.** To show that a quorum has the grant is not enough: the owner's next record may have been made without it, and still be on its way. A grant in two editions is safe, but renumbers what users see.

**Cost.** One more note for the owner of a shared course, and one more listing for its assistant. After a `share` that failed, the assistant gets 503 until the owner repeats it, and is told so. Not measured.

**Test.** `TestNoEditionRestsOnAGrantThatWasRefused` in `internal/course/names`.

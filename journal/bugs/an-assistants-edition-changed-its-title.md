# An assistant's edition changed its title

**How it showed.** Under kills, pauses and cuts, four confirmed edition numbers were each seen with two titles or descriptions, in about 19,600 reads. No acknowledged change was lost. Found by an independent check of a record of requests.

**Cause.** An assistant's record has only files. Readers give it the terms of the owner's newest record (`join`). An owner's change that was refused can be stored after the assistant has taken a higher number, and then changed that edition's terms but not its ID.
A second way needed no fault: both publish between a reader's listing of the owner's records and its listing of the assistant's.

**Fix** (`names/unfinished.go`). The assistant finishes the owner's change, as in Paxos. It cannot file the owner's record, but the reservation has the same text, so its own record names that, and readers count it. It does so only for a reservation that the owner has cleared, by one more note, and whose record is not known to be acknowledged.
A reader that first meets an assistant's edition beyond a skipped number lists the owner's records again.

**What was rejected.**

| Way | Why not |
|---|---|
| The assistant waits for the owner to repeat the change. | A laptop that is shut would stop it for good. |
| Its record names the terms that it saw, and later ones are void. | A hostile assistant could bring back any old terms. |
| It names any reservation that it sees. | One of the owner's machines may have reserved a record that lacks the other's acknowledged change. Hence the clearance. |

**Cost.** An owner's change to a shared course takes one more note and one more listing. A refused change now takes effect more often.
A record that names a reservation has one more field. 83ccac27 opens it, but unconfirmed, and signs no successor. That lasts until the owner's next acknowledged change. Other records are as before.
Where the owner or the assistant still runs 83ccac27, the title can change as it did, so an assistant's edition still gets no 304.
Readers do not check the clearance, which may itself have been refused. So a hostile assistant can give effect to a reservation that was outnumbered, though only to one that is newer than all the owner's records.

**Tests.** `TestAnAssistantsEditionKeepsItsTitle`, and `unfinished_test.go`, whose random test passed on 1,500 seeds and fails on the first without the fix.
On real processes, an owner was paused amid changes to 16 courses, seven times. 14 numbers had two titles before the fix, and none after it. None had with half the labs on 83ccac27, whether the owner was paused or killed.

## Beneath a page of later notes

v0.3.1 looked for the cleared reservation in the first page of the owner's notes, which has 32. Each refused try leaves a note, so after 40 of them edition 44 was acknowledged with one title and later confirmed with another. A review found it by reading.
The assistant now lists down to the owner's last record. The proof of its grant could be buried in the same way, which locked it out until the owner shared again, so that is paged too. Both use the loop that lists a course's records (`names/pages.go`).

**Cost.** One listing for every 32 such notes, and none in the usual case. With over 32 notes under one number the assistant gets 503 until the owner's next edition.

**Tests.** `TestAnAssistantFinishesARefusedChangeBeneathManyLaterNotes` and `TestAnAssistantFindsItsGrantBeneathManyLaterNotes`, which both fail without it. Neither was run on real processes.

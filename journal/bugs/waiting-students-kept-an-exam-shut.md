# Waiting students kept an exam shut

**Found by** a run of a term among 6,000 real nodes, and then by a script with 240 students and starved keepers.

**How it showed.** `course open` was refused for as long as the students asked, and told the lecturer that the operator might have to write machines off. A follower whose lookup timed out said flatly that an opened exam was sealed.

**Cause.** Every read by name lists the name at its 24 keepers, and no listing passed any admission control. The keepers fell half a second behind and dropped requests, the writer's too. The writer's own gets and puts did pass the door, which refused them for the lag that the readers had caused.

**Fix** (`internal/admission/crowds.go`).

- A node whose listing finds the keepers over 250 ms behind pauses before it lists that label again: 1 s, doubling to 20 s, with jitter, and halving again afterwards.
- A node whose user is changing a course does not pause, and its next 32 gets and small puts pass the door.
- A poll that has heard of a backlog says "busy", and gives no advice on write-offs.
- A refusal by an unconfirmed edition says that the node cannot tell, and carries `Driftwood-Confirmed: false`. It stays a 403, so that the page and older clients still offer the code.

**Designs that were not built.** Keepers could shed readers' listings and never writers'. But dropping a request costs most of what answering it does, and with 60,000 readers the drops alone fill a core. Rights do not tell the two apart either, since lecturers read too.
Listings could pass the door as gets do. But a keeper's word on its lag counts there for one second, and a student asks every two, so all would be let in. A pause that keepers work out and send in their ballots would be fairer, but in a sudden crowd no ballot comes.

**A fault of the first form.** An independent test slowed the labs for a minute, and twelve students then stayed in doubt for up to 14 s after the labs had recovered. Twelve were not the cause. Keepers now count a label's readers in a bitmap, and a pause is at most 40 ms for each.

**Cost.** In a crowd of hundreds whose keepers are or were just that far behind, a student may see a change up to 30 s late. The crowd's first listings are not held back at all, so this does not make a popular name fast.
In the script 25 of 80 gets of other blobs were still refused in the first seconds of the crowd. Both need listings that are shared.

**Tests.** `TestTheReadersOfABusyNameBackOffUntilItsKeepersHaveCaughtUp`, `TestAChangeOfACourseGoesBeforeItsReadersButItsFilesDoNot`, `TestNobodyIsAdvisedToWriteOffKeepersThatAreBusy`, and the end of `TestASealedExamOpensByItsLecturerOrOnACampusThatIsCutOffByItsCode`.
In the script's first run, on a crowded machine, the exam opened after 19 s, and all 240 had it after 41 s. It has not been played among 6,000.

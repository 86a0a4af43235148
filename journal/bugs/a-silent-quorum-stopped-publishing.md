# Three silent labs of nine stopped all publishing

**Found by** the consortium's case `write-off-denies-later-keepers`, which passed at 83ccac27.

**How it showed.** Three of nine labs are switched off together, one on each campus. They are a quorum by themselves, so every name is unconfirmed while puts go on. A lecturer's second edition got 503 until they were back.

**Cause.** Our own fix. 83ccac27 signed without a complete listing if the same process had signed before, and so undid another machine's withdrawals. The fix asked for a complete listing every time.

**Wrong guess.** We argued that no rule could have both, since another machine's edition may be known to the silent labs alone, and we mended a copy of the case. But it can be made impossible that they alone know it.

**Fix** (`names/lead.go`, `quorum/pervade.go`). It is the leader of Paxos, with unequal quorums. A process that did not sign last must wait until its reservation is known to so many keepers that no quorum is left without it, and must then list again. The process that signed last needs only one quorum's word that there is no such reservation. A note is now sent to all its keepers at once, and not to nine.

**What an independent test found in that fix.**

| Find | Mend |
|---|---|
| A change that was refused at the leader, and repeated at another machine, reserved nothing. The leader then undid it. | The repeat waits until the record pervades. |
| Changes got 503 while two campuses were split, and for 20 s as the labs doubled. | A note's write goes on to all that a listing would reach, and a keeper counts in each list that it knows. |
| Beyond a cut, a true write-off lets another machine publish in a gap, with a high number. It cannot oust the leader, whose later withdrawal then lost to it. | A bare quorum takes only new files. |

**A limit:** in that last story the leader's new files rank below the earlier edition, as at 83ccac27. No answer is confirmed. The leader sees exactly what it sees in the consortium's case, which demands that it publish, and the other machine sees a gap, in which the contract demands the same. Neither side's view depends on which came first, so only a clock could order the two, and one that is behind would rank a gap's edition below those that the write-off hides. To refuse the leader would end it, and fail that case again.
So the order gives way, as it is promised only for confirmed answers. The marked test that demanded it is now `TestEditionsFromBothSidesOfAWriteOffAreKeptAndNeverConfirmed`: neither edition is confirmed, both open by ID, all readers agree, and the next edition wins.

**Cost.** A process's first change to an existing course takes one more listing, and so does each turn between an owner and an assistant. It gets 503 if the keepers that cannot record it are a quorum. A note costs up to 24 syncs, where it cost nine. After a restart, a lecturer's node still needs a complete listing for its first change. A machine that runs 83ccac27 does not wait, so upgrade all the machines that sign for one course.

**Tests.** `lead_test.go`, `TestEveryQuorateReadKnowsAKeyThatPervades` (random walks of the model), `TestANoteThatPervadesIsListedByABareQuorum`, and the case itself, unchanged. `TestACourseIsReadAndCorrectedWhileMostMachinesAreOff` has its demand from 83ccac27 back. We missed that test at first, and it failed on main for half an hour.

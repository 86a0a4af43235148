# A lab named an edition that it knew to be withdrawn

**How it showed.** A lab had seen an edition's withdrawal, and was still fetching the next when its campus was cut off. Students there opened the withdrawn edition by name, in four courses of six. Found by an independent test on real processes.

**Cause.** A follower stopped naming its whole edition only if the entire course was withdrawn.

**Fix.** Every lookup tells the follower of the newest record, and the follower names no edition which that withdraws. So a reader's lookup counts too, while the follower is busy fetching.
At first its next round erased the proofs from the disk, so a restart before that named the edition again. Now a follower begins with the newest record that the node remembers, which has every withdrawal that it has seen.

**Cost.** Until the lab has the next edition, its cut-off campus gets 503 for that name.

**Test.** `TestALabMachineNamesNoWithdrawnEditionWhileItLacksTheNext`, and `TestALabMachineThatRestartsKnowsAWithdrawalThatOnlyItsUserSaw`. Both failed before.

An independent test of that found a withdrawal which was not remembered: one that the follower alone had seen, of an edition before the one that its user had opened. It is now. `TestALabMachineRemembersTheWithdrawalOfAnEditionBeforeTheOneThatItServed` failed before.

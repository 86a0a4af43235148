# Revocations locked newcomers out

**Found by** an independent test on real processes.

**How it showed.** After 600 revocations a newcomer's first file took over 30 s, and after 12,500 over 15 minutes. Meanwhile `status` said "ready", and advised founding the network.
After 65,536 revocations, a takedown of three files was refused. Past 131,072 orders of any kind, the next was called "no order of this node's authority".

**Causes.** A node served only once it had every order but the takedowns, newest first, so the founding came last. Needless searches slowed that to seven orders a second.
The takedown command counted all orders against its limit, and the book had one limit for all kinds.

**Fix.** A node [waits for no revocation](../decisions/revocations-by-the-thousand.md), and asks about each member that it meets. Each kind has its own limit, which the commands check before they sign. Readers' revocations end.

**Tests.** `leavers_test.go` in `internal/orders`, `revocations_test.go` in `internal/member/authority`, and `revoke_test.go` in `cmd/driftwood`.
In `internal/node`: `TestANewcomerServesBeforeItHasAYearsRevocationsAndKnowsWhichAuthorsAreRevoked`, `TestALapseShutsAReaderOutWhateverTheClocksSay` and `TestANodeThatHasYetToCompareOrdersSaysSoAndGivesNoAdviceToFound`.

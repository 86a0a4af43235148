# A slow leader holds up the others (open)

**Found by** an independent test of the core, on real processes.

**How it showed.** One lab of nine had long round trips, and lost nothing. A sound lab that rebooted had its votes back after 60 s at round trips of 2.4 s, and not within 180 s at 4 s. It usually takes 2 to 4 s.
A sound lab's `drain` did not return in 180 s. A dead lab stayed in the lists that the slow one led, so that two later deaths left half of the absent keys at 503. These figures are measured. No answer was false.

**Cause,** by reading. The slow lab stays in the keepers' view, and so stays a leader. Its calls are given up before their answers come, so it hardly ever finishes a change.
Its deputy stands in only for a leader that keeps restarting, is disbelieved or has left several dead members (`reconfig/deputy.go`).

**The fix to try.** Let the deputy stand in once an heir, a drain or a dead member has waited for `deputyPatience`, and the leader leaves its greetings unanswered.
On full links more leaders only make things worse, so the trials of busy uplinks must be compared before and after. None was tried.

**Test.** `TestALabOnASlowLinkHoldsUpNoOtherLabsVotes` shows the wait for votes, on 16 simulated seeds of 16. With that lab dead the same story passed on all 16, and is a test too. The drain and the deaths have no test.

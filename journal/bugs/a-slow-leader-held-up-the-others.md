# A slow leader holds up the others

**Found by** an independent test of the core, on real processes.

**How it showed.** One lab of nine had long round trips, and lost nothing. A sound lab that rebooted had its votes back after 60 s at round trips of 2.4 s, and not within 180 s at 4 s. It usually takes 2 to 4 s.
A sound lab's `drain` did not return in 180 s. A dead lab stayed in the lists that the slow one led, so that two later deaths left half of the absent keys at 503. These figures are measured. No answer was false.

**Cause,** by reading. The slow lab stays in the keepers' view, and so stays a leader. Its calls are given up before their answers come, so it hardly ever finishes a change.
Its deputy stands in only for a leader that keeps restarting, is disbelieved or has left several dead members (`reconfig/deputy.go`).

**Fix.** Once a change has waited for ten seconds, the deputy greets the leader, and stands in after 15 s of silence, unless its own links are full. A drain whose leader leaves a report unanswered sends the next to the deputy, or it would never hear that it is over. When every member did so, and deputies greeted at once, a mass start took 33 KB of histories a lab, where 20 are allowed.
At first the deputy stopped once the dead were out of the list, and left a returning lab in a proposal that nobody opened. A short list and a half-done change now count as waiting too.

**Cost.** A greeting every two seconds while a change waits. Beside a slow leader, each change takes 20 to 30 s.

**Tests.** `TestALabOnASlowLinkHoldsUpNoOtherLabsVotes` and `TestALabOnASlowLinkHoldsUpNoOtherLabsDrain`, on 8 simulated seeds each.

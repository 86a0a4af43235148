# Witnesses on a ring of their own came too late

Found by an independent check of the witnesses.

**How it showed.** Six labs were off for half a minute, and were restored. Five laptops had seen their later life and stayed in reach, but most addresses that they knew were dead.
The two rings took up to 35 s to merge. From the ninth second on acknowledged blobs got 404, for good, and an old edition was called confirmed.

**Cause.** A restarted keeper waits six seconds from its first answer, which came from another restored lab. Its news could not reach the other ring, and a proof that comes after the hand-off changes nothing.

**Fix.** A witness remembers the lab machines that leave its view. While they outnumber those that are left, fewer than three are left, and its ring has under 64 members,
it calls two a second, and all once one has answered (`witness/lost.go`). Any call shows its stamps.

**Labs that have moved.** It calls only their last addresses. With eleven labs of twelve at new ones, it took longer than six seconds to find the twelfth.
So a keeper now waits 14 s if a lab machine that it remembers turns up at another address, and up to 40 s while others answer that their disks have proved old. After such a restart 404s come back 8 s later.
A first form waited 40 s for both. It failed the case `reboot-new-addresses` on 3 seeds of 3: 404s were late, and after a second reboot puts were refused, since no heir had handed off.
`TestWitnessesOnARingOfTheirOwnAreHeardByLabsThatHaveMoved` failed without that, and passes on 10 seeds of 10. So does a lone guest (simulated).

**What is left.** If no machine of either ring has a live address of the other, nothing can bring them together: the labs see just what they would after a power cut that dealt their addresses anew, where 404s are promised back.
A few witnesses that know one live address among dozens of dead ones may also take longer than 14 s. That is among the known issues (`TestWitnessesThatKnowNoLiveAddressAreHeard`).

**Cost.** Such a node spends two unanswered calls a second, under its ceiling, for as long as the labs are away: about 1 KB/s (reckoned). No message has changed.

**Test.** `TestWitnessesOnARingOfTheirOwnAreHeardInTime` in `internal/sim/storm` failed on 8 seeds of 10 without the fix, and passes on 20 of 20 with it (simulated).

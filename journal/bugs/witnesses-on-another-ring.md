# Witnesses on a ring of their own came too late

Found by an independent check of the witnesses.

**How it showed.** Six labs were off for half a minute, and were restored. Five laptops had seen their later life and stayed in reach, but most addresses that they knew were dead.
The two rings took up to 35 s to merge. From the ninth second on acknowledged blobs got 404, for good, and an old edition was called confirmed.

**Cause.** A restarted keeper waits six seconds from its first answer, which came from another restored lab. Its news could not reach the other ring, and a proof that comes after the hand-off changes nothing.

**Fix.** A witness remembers the lab machines that leave its view. While they outnumber those that are left, fewer than three are left, and its ring has under 64 members,
it calls two a second, and all once one has answered (`witness/lost.go`). Any call shows its stamps.

**Labs that have moved.** It calls only their last addresses. With eleven labs of twelve at new ones, it took longer than six seconds to find the twelfth.
So a keeper was made to wait 14 s if a lab machine that it remembers turns up at another address, and up to 40 s while others answer that their disks have proved old. After such a restart 404s come back 8 s later.
A first form waited 40 s for both. It failed the case `reboot-new-addresses` on 3 seeds of 3: 404s were late, and after a second reboot puts were refused, since no heir had handed off.
An independent check also found that one moved lab then left a small network 40 s in which it could not bear the loss of a campus. Its script held once the wait was 14 s.
`TestWitnessesOnARingOfTheirOwnAreHeardByLabsThatHaveMoved` failed without that, and passes on 10 seeds of 10. So does a lone guest (simulated).

**Addresses that were dealt anew.** A witness calls a lab by its name, which fails if another lab now has that address. Only the overlay's knocks could then find it, in up to 32 s, and a guest did not knock at all.
With one such address among twelve, a guest was missed on 12 seeds of 20, and two laptops on 3 of 20. Now a node that has lost its labs [taps](b1-two-rings.md) at all their addresses in four seconds, guest or not.
`TestAGuestThatKnowsOnlyAnotherLabsAddressIsHeard` and `TestAWitnessThatKnowsOnlyAnotherLabsAddressIsHeard` pass on 20 seeds of 20 (simulated).
That costs such a node up to 530 B/s, in place of the knocks' 620 (calculated).

**The wait was a regression.** `reboot-new-addresses` asks for 404s 15 s after there is one ring, and failed twice on busy cores. They came back after 3.5 to 4.7 s at a62d44f, and after 13.2 to 14.4 s with the wait of 14 s (measured).
The taps have time for two tries in ten seconds, so that is now the wait for labs that have moved. `TestAbsentKeysSoonGet404AfterLabsHaveMoved` shows it: 404s are back 14.5 s after the start, where they took 18.5 (simulated).
The price is four seconds less for a witness that is slow for another reason. With 12 or 30 labs, one live address and 1% loss, none was missed in 32 runs, where six were before.

**A witness that has just started,** found by an independent check. It neither tapped nor called the labs until it had met a member, and tried its seeds one by one, so it missed the labs' wait though none had moved.
From its second round, a node that cannot route yet now taps at every lab that it remembers, once a round. It asks the first four that answer to test its address, or for its place on the ring.
Those requests come on top of the seeds' turns, so a stranger that returns taps keeps nobody out. It costs such a node 17 B/s for each lab, up to 1,060 B/s, while its ceiling has room (calculated). No message has changed.
`TestAWitnessThatRestartsWhileTheLabsAreDownIsHeard` failed on 9 seeds of 10 without it. `TestWitnessesThatHaveRestartedAreHeardWhereverTheyStand` has guests, moved labs and several witnesses, and failed on 24 runs of 70.
With it they pass on all 240 (simulated). On real processes the witness was ready 3 to 4 s after the labs' start, where it took 25 s or more.

A witness with no UDP was still missed, if the labs started ten seconds after it: it had just tried their addresses by TCP, and tried none twice in 20 s. An address that took no call is now tried again within eight
(`TestAnAddressThatTookNoCallIsSoonTriedAgain`). It was then ready 5 s after the labs' start, and nothing got 404 (measured).
That was not enough [among many silent addresses](a-witness-by-tcp-came-too-late.md).

**What is left.** If no machine of either ring has a live address of the other, nothing can bring them together. `TestNeitherLabsThatHaveAllMovedNorTheirWitnessesKnowAWayToTheOthers` shows that this is so in the failing run:
at no time does a table, a memory or a `--join` list on one side hold an address that is in use on the other. No datagram can be addressed across, so the labs receive exactly what they would if the witnesses were switched off,
or if there had only been a power cut that dealt their addresses anew. In that case 404s are promised back, with no gap. Any rule that avoids the false 404 here breaks that promise there.
The storms' judge still counts such a witness as in reach, and it stays among the known issues (`TestWitnessesThatKnowNoLiveAddressAreHeard`).

**Cost.** Such a node spends two unanswered calls a second, under its ceiling, for as long as the labs are away: about 1 KB/s (reckoned). No message has changed.

**Test.** `TestWitnessesOnARingOfTheirOwnAreHeardInTime` in `internal/sim/storm` failed on 8 seeds of 10 without the fix, and passes on 20 of 20 with it (simulated).

# A starting node believed one stale neighbour

**Found by** an independent review of the design, after a test had once seen a restarted node serve a taken-down blob.

**How it showed.** On real processes ([the script](../runs/orders/one-stale-neighbour.py)): a lab returns after a takedown. Its neighbour has missed the order too, and takes itself for informed.
The other campuses are 800 ms away.

| The neighbour | The lab | Served before | Now: first answer, a 410 |
|---|---|---|---|
| was expelled | reboots | 288 times, from 0.5 to 6.6 s | 3.6 s |
| was expelled | restarts | 523 times, from 0.5 to 11.6 s | 3.7 s |
| was expelled | wakes | 4 times, around 0.8 s | 1.7 s |
| lost its link for some seconds | reboots | 206 times, from 0.6 to 4.9 s | 3.1 s |
| was expelled, and the links are fast | reboots | never; 410 after 0.3 s | 0.2 s |

**Cause.** Half a second after the first witness, one was enough, whoever still owed an answer. Five places had their own version of that.
A member becomes a partner only once it has spoken, so the far ones had not even been asked.

A second way, found by reading: a first call that left over two seconds after the start did not count, so the node called itself offline after three, and served its durable copies.

**Fix.** [One rule](../decisions/enough-witnesses.md), in `orders/panel.go`. A node that remembers a member is not offline before that can have answered, and a first call counts for as long as the node is not offline yet.

A node that starts taps at its join addresses, and may send its first hello only after 2.7 s. The taps now count as its first call, and their answers as signs of life.
That also mends two stories that passed by luck (simulated): `TestALabThatReturnsAloneServesItsOwnUsersFirstCall` failed on 7 of 60 other seeds, and `TestALabThatReturnsOnASlowLinkServesNothingThatWasTakenDown` on 4. Both now pass on all 60.

**Cost.** With one member in reach and others remembered but dead, the first get takes 6.1 to 6.4 s, where it took 0.5 to 0.8 (real processes). So it does with two of one campus. With two of different ones it takes 1.5 s, and with three nothing has changed.
A dead join address costs a node with under three witnesses half a second more. No message has changed.

**Tests.** `panel_test.go` in `internal/orders`.

**A test that the change dealt a bad seed.** `TestHoldersDoNotCallThoseAgainWhomTheirViewsHaveGivenUp` allowed 600 bytes in eight seconds, and saw 728. Nearly all of that falls in the eighth second, when repair begins and new partners greet each other.
It now allows 200 in seven. On 24 seeds that is 0 to 75 bytes, and 473 to 756 without the saving that it tests (simulated).

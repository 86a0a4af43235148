# One campus's firewall made guests of the others' labs (open where one campus is not upgraded)

**Found by** an independent test of the clients' networks, on real processes. Our own fixes for [border firewalls](a-probe-from-within-the-border.md) and [visitors](visitors-probe-from-within-a-border.md) caused it.

**How it showed.** A third campus was added, whose firewall let out UDP from the node's port alone. The labs of the other two became guests, and puts stopped. Two read-only laptops with such a firewall did the same.

**Cause.** A probe leaves from a second socket. Its sender confirmed that it had gone, and the target took its absence for a firewall of its own. In a network of three campuses or fewer, each node must be reached from all.

**Ruled out.** A majority of campuses cannot tell this from a visitor, nor help where there are two. The error that the system gives for a local firewall would not show one at the border.

**Fix** (`reach/outlet.go`). A node confirms a probe that can make a guest only once a member on another campus has had one from it, within the last minute. Silence makes no guest.

**What failed.** At first every node that helped made that check, and stopped confirming after three misses. So each confirmed one probe too many, which in a large campus is enough, and every start cost one more exchange.

**Cost.** Two new messages, only where a probe has been missed. A laptop behind a NAT takes a round trip or two longer to learn that it is a guest, and can take over ten seconds where one of only two campuses has such a firewall (simulated). Nodes of v0.3.0 do not make the check, nor answer it. So while one of two campuses has no upgraded member, its firewalled laptops stay on the ring, as they did in v0.3.0 (an independent test measured 24 of 24). To confirm on silence would bring this bug back for those networks.

**Test.** `TestACampusWhoseProbesCannotGetOutMakesNoGuestsOfOthers`, on 30 seeds. It fails without the fix.

## Two campuses, of which one is upgraded (open)

`TestTwoCampusesOfWhichOneAnswersNoChecksPutNoLaptopOnTheRing` is marked. We weighed two mends, and built neither.
A checker could say "no" aloud, and silence be taken for an old node. But a lost answer, or an old campus beside one with a single open port, then makes guests of labs, which stops puts.
Laptops alone could do without the check. But beside such a campus all would then be guests, also in a network that is wholly upgraded, and could not be drafted.

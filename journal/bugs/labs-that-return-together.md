# Labs that returned together served what was taken down

**How it showed.** Seven labs of nine were off while 2,000 parts were taken down. Back together, they gave 200 for some: from 1 get in 296 to 155 in 449. Found by an independent check of the orders.

**Cause.** Such a node draws mostly partners that are behind as well. It took their word on a key after 0.75 s. And a download ended when a partner had nothing more,
so the node could settle as informed with a fraction of the book. Nothing that a partner said told how much was missing, or who had it.

**Fix.** Every page says how many takedowns its sender has. A node that is behind remembers the partners with the longest books, its [leads](../../internal/orders/leads.go), and names the best to others.
It is not informed while it has leads, and serves no key before they have answered. A claim holds only for 10 s after the last order that came ([two minutes](a-large-takedown.md) in a large takedown), and a key waits 1.5 s at most for a silent lead.
So neither a liar nor a lead that has died stops gets, or puts after a power cut, which was [the older bug](deaf-behind-takedowns.md).

A first form fetched half of all pages from leads. The one node with the whole book then spent 5,067 B/s (simulated). Leads are now asked for pages only when others have had nothing for 2 s.
Nodes with leads also went on searching with no room under the ceiling, as any that is behind does: 5,075 B/s in `TestAnyBooksBecomeOneUnderTheCeilingAndThenRest`. They now wait for room, and none of 150 seeds passes 4,600.

**Tests.** `TestNodesThatReturnTogetherServeNothingThatWasTakenDown` fails without the fix. It also passed on 24 further seeds, with 5 to 40 nodes and 1% loss.
`TestAClaimToALongBookHoldsANodeUpOnlyForAWhile` bounds what a liar gains. At first a lead's answer also counted as a witness's, so three liars could hide a takedown (`TestLeadsAreNoWitnesses`).

**Cost.** Once there are takedowns, a page is one to three bytes longer (link version 6). While few nodes have the whole book, they are sent a query for every get in the fleet, which was not tried at size.
If they are overrun, gets take 1.5 s more and then go on without them. A node that cannot reach any of them knows no more than before.

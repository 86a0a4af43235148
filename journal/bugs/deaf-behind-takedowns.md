# Nodes that were deaf behind thousands of takedowns

**How it showed.** All nodes restarted ten seconds after the takedown of a file of 2,000 parts. Five minutes later no put had succeeded, and absent keys got 503. Long after such a takedown,
a newcomer or a machine that had been off said that it was ready, and for minutes could neither put nor vote. Found by an independent check of the orders.

**Cause.** A node that knew that it lacked takedowns heard no request of any other node ([H2](h2-orders-behind-takedowns.md)), not even a keeper's for the body of its own put. Since [H1](h1-orders-never-agree.md)
a node keeps on until it has them all, which takes minutes. Before, it gave up and served without them.

**Fix.** A takedown concerns one key, so only that key waits. A node that has all other orders takes part in storage. Before it offers a blob it asks its partners for that blob's takedown,
as it did for its own clients, and it offers nothing if nobody answers. While the takedowns still spread there may be no partner that has them all. After 0.75 s the word of the others is then enough:
the node knows as much as one that never stopped. For the same reason it waits only 2 s for an informed partner's word that it has all the other kinds.

**Tests.** `TestNodesServeEachOtherSoonAfterAPowerCutAmidTakedowns` in `internal/orders`, and `TestAHolderBehindThousandsOfTakedownsPutsAndOffersAllButWhatIsDown` in `internal/node`. Both fail without the fix.
`TestANewcomerServesItsUserWhileItFetchesTakedownsButNoKeyThatIsDown` demanded that such a node hear only replies. It now demands that it hear requests, and the second test above that it offer nothing that is down.

**Cost.** A holder that is catching up answers one round trip later, or up to 0.75 s when few partners have every order, and tells them 16 bits of the key. It may take a copy of a blob that is down,
and erases it when it has the order. No format or message changes.

**What it left open.** A further independent check found that when six or seven labs of nine return together, they serve some of the parts that were taken down meanwhile: from 1 get in 296 to 155 in 449.
A node takes the word of partners that are behind too, if no other answers in 0.75 s. The worst run was too fast for that, and was not traced. 7103b56 is no better, and to undo the fix would stop puts again.
[That is now fixed](labs-that-return-together.md).

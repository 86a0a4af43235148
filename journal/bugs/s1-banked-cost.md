# S1: a reader that saved up a cost

**How it showed.** With 5 KB/s for each victim, any reader stopped takedowns, repair and its own revocation. Found by an independent review of 7103b56.

**Cause.** The link counts the bytes of datagrams without a message, meant to be bare hellos and welcomes, with the next message of their session, and did so without limit.
A reader's share of the ceiling is checked before each message and charged after it. So one word could take a whole minute's room, again and again.

**Fix.** A session can owe at most three full datagrams, which is more than an honest handshake costs. Besides, orders now pass a full ceiling one at a time
([H1](h1-orders-never-agree.md)), so no flood holds up its sender's revocation.

**Tests.** `TestAReaderCannotSaveUpACostWithEmptyDatagrams` in `internal/mux` has no clock and no dice, and fails every time without the fix.
`TestAFloodOfAsksNeitherOverdrawsTheCeilingNorStopsOrders` in `internal/orders` shows the second part.

**Cost.** Empty datagrams beyond that bound are in no metric, like any other that is dropped. No format changes.

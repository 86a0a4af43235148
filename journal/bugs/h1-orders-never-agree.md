# H1: orders that never reached all nodes

**How it showed.** With no fault at all, the takedown of one lecture at one node and a revocation at another left the nodes with different orders for good.
The lecture's parts were still served, and nodes spent megabytes a second. Found by an independent review of 7103b56.

**Cause.** Digests could only find the longest start that two books shared. Whatever came after it was sent again, page by page, although the asker had nearly all of it.
When the ceiling had no room for the next page the search was dropped, and began again at the same place. And a node that saw any difference asked back, so two
nodes that each lacked something asked each other without end, which took the very room that a page needed.

**Fix.** The exchange is replaced ([protocol](../../docs/reference/protocol.md#messages)). The asker describes spans of its book by count and hash, and splits the first span in which its partner has
more, until it is empty on the asker's side. Only then are orders sent, so each is news, and a search that is cut short loses a few hundred bytes. Only the first ask of an exchange is a
reason to ask back. A full ceiling slows orders to one at a time, and never stops them. Keeping the place of a paused search would have cured the cases, but not the repeats.

**Tests.** `livelock_test.go` and `deep_gap_test.go` in `internal/orders` fail without the fix. `converge_test.go` deals random books to 30 fleets, with loss, sleep and restarts,
and demands one book, the limit on upkeep and then quiet.

**Cost.** The messages of the orders' layer change; the file of orders does not. A calm fleet spends 66 B/s a node on 4,000 orders (simulated).
A long takedown spreads at about five orders a second once the ceiling is full, since taking the newest first leaves holes that each need a search: 3,000 reached six real nodes
eight minutes after the last was given (measured). Books that differ in hundreds of scattered places took up to 8 minutes with a fifth of all datagrams lost (simulated).

# Small takedowns that waited for a large one

**How it showed.** Fifteen seconds after the takedown of a file of 2,000 parts, five small blobs were taken down. Some were still served ten seconds later, and longer. Found by an independent check of the orders.

**Cause.** Under a full ceiling orders go one at a time, the newest first, which left a hole below the newest. A node that was fetching older takedowns did not search for holes, and its download kept the ceiling full.

**Fix.** The 16 newest takedowns have their own rung in a ladder, and are searched during a download too. Pages of older ones leave 15 KB of the ceiling free.

**Left open then, and [since made less harmful](a-large-takedown.md).** The large takedown itself takes minutes, though takedowns were promised within seconds. An order is 110 bytes, and a node may spend 5 KB/s on all its upkeep, sent and received,
so no exchange could bring thousands in seconds. The exchange was replaced once ([H1](h1-orders-never-agree.md)), and still does not reach that bound. One order for many keys would be three times shorter, which is not enough either.
It was also tried to have a running node ask its partners about each key while it fetches takedowns. Among nine real nodes, 6 and 15 of 45 gets of parts were still served, in place of 24 to 31,
since few partners have the order either. That would have cost every get up to 0.75 s for minutes, and was left.
Exempting orders from the ceiling would break the limit on upkeep instead.

**Tests.** `TestSmallTakedownsOvertakeALargeOne` in `internal/orders` fails without the fix.

**Cost.** With over 32 takedowns, a calm fleet spends 80 B/s a node on orders, where it was 66 (simulated). The messages keep their form.

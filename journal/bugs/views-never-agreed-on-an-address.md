# Views never agreed on an address

**Who found it.** Storm 100000028, after which an idle node still took 5,082 B/s (simulated).

**Cause.** Some machines had joined by IPv6, so each was known by two addresses. A view that heard of a member at another address asked it there, and took that address from its answer.
Every view thus followed whichever neighbour had spoken last. Their summaries never matched, so each reply spelled members out, and each switch sent a hint of a clone: 25,640 in that storm.

**A wrong guess.** The reports of configurations, which were only 700 B/s of it.

**Fix.** Hearsay moves a member from IPv6 to IPv4, and never back. The storm now sends 30 hints. A machine that really loses its IPv4 address tells its neighbours itself, or falls silent there and is met anew.

**Test.** `TestViewsSettleOnOneOfTwoAddresses`. Without the fix an idle lab takes 4,597 B/s.

**That was not all.** Any message from the other address, such as a shuffle or a hint, still switched the entry. Among seven nodes that went on for minutes. Each switch made leaders forget a follower's report, so a rebooted node got no votes (storms 100000001 and 100000014).
A view now keeps the IPv4 address unless a request to it is unanswered.

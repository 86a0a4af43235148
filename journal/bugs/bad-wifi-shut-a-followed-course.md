# Bad Wi-Fi shut a followed course

**How it showed.** A laptop started on Wi-Fi that lost 80% of its packets. A followed file got 503, "still fetching the authority's orders", after 10.8 s. With no network it opened at once. Found by an independent test of the clients.

**Cause.** One datagram counted as a sign that a comparison of orders was coming, and each further one put "offline" off.

**Fix.** A link is poor if, while a client waits, no datagram has come for a second, or the comparison has not ended in four. Followed courses are then served as they are offline, and their names are not looked up. A node that knows of orders which it lacks still waits for them.

**Cost.** On such a link a followed file that was taken down meanwhile is served until the comparison ends, as it is offline.
Two seconds cannot be kept on every link: one whose round trip is 0.9 s and that loses nothing needs four for its comparison, and would bring the takedown. The slowest of some 640 reads in nine starts took 2.3 s (measured).

**Tests.** `poor_test.go` in `internal/orders`.

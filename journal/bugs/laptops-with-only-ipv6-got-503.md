# Laptops with only IPv6 got 503

**Who found it.** An independent test of the clients' networks, on real processes. The labs had both families. Two laptops with only IPv6 got 0 to 2 of 88 gets, and no put. v0.3.0 served 110 of 112.

**Cause.** Our own fix had [all views settle on IPv4](views-never-agreed-on-an-address.md), so no list had an address that those laptops could dial. Before, each address changed its family by chance.

**Why that fix stays.** Chance also went the other way: with v0.3.0, two laptops with only IPv4 got 0 of 88 gets in one run of two.

**Fix** (`core/ipv6.go`). A node that has heard only IPv6 for five seconds looks up each member that it sends to by IPv4, with a new flag. That member answers with an IPv6 address of its own, and messages then go there.
If nothing comes by IPv6 for two seconds, it forgets those addresses. A node that hears IPv4 does nothing new.
It also notes where gossip comes from. That mends an older form of the bug, in which the labs advertised IPv4, so that not even a lookup could leave.

**Ruled out.** A second address in each view. Labs that all joined by IPv4 never learn each other's, and lists, lookups and referrals would each have to choose.

**Cost.** One lookup a minute for each member in use, which counts as upkeep. The first message to each is lost, and is sent again.
Nodes of v0.3.0 drop the flag, so the laptop, the lab and the members between them must be upgraded.

**Test.** `TestALaptopWithOnlyIPv6GetsAndPuts`, as a guest and as a member, among 9 to 60 labs, with a move to IPv4 and back. On real processes the two laptops now get 120 of 120, and 30 of 30 puts.

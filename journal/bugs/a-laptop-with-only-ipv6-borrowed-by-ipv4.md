# A laptop with only IPv6 asked its campus for bodies by IPv4

**Found by** an independent test of [the fix for such laptops](laptops-with-only-ipv6-got-503.md), on real processes.

**How it showed.** Among 15 to 24 labs, 70 to 95% of its gets took 2 to 5 s, with no fault.

**Cause.** Calls take a detour to a member's IPv6 address, but the transfer went to the address that had been called. The simulator delivered bodies by either family, and the test counted no times.

**Fix.** A transfer goes to the address from which the offer came, as those from other campuses did already. There is no cost.

**Test.** `TestALaptopWithOnlyIPv6BorrowsFromItsCampusInTime`, simulated. Without the fix each get takes 740 to 950 ms.

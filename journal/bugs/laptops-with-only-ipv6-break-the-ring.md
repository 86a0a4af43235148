# Laptops with only IPv6 break the ring of members with only IPv4 (open)

**Found by** an independent test of [the fix for such laptops](laptops-with-only-ipv6-got-503.md), on real processes. v0.3.0 has it too.

**How it shows.** Four such laptops joined nine labs, of which three had only IPv4. The ring never became right, and 36 of those three's 90 lookups got 503. If the laptops may store, so did nearly every absent key. Gets and puts worked.

**Cause,** by reading. Members with both families can dial the laptops back, so they are no guests, and they are known by an address that the others cannot use.

**No fix was tried.** A node without IPv4 could stay a guest while its view names members by IPv4.

**Test.** `TestLaptopsWithOnlyIPv6BreakNoRingOfLabsWithOnlyIPv4` is marked as expected to fail.

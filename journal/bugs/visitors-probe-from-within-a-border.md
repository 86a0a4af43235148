# Visitors put firewalled laptops on the ring (open)

**How it showed.** An independent test of [the fix for border firewalls](a-probe-from-within-the-border.md) had one laptop in five sit on another campus than its credential's. About 40 of 100 joined the ring, and 1 to 3% of lookups got 503 (measured). None was wrong.
Laptops that start while their campus is cut off join it too.

**Cause.** "Outside" is judged by credentials, and one probe makes a member.

**A fix** could prefer lab machines as probers, and ask for probes from two campuses. That changes the protocol, and was not tried.

**Test.** `TestVisitorsPutNoLaptopBehindABorderOnTheRing`, marked.

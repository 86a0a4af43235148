# A late probe counted for another campus

**Found by** an independent test of the clients' networks, on real processes.

**How it showed.** Laptops behind border firewalls, on Wi-Fi that added 250 ms each way, stayed on the ring though no other campus could dial them.

**Cause.** A node asks the next prober after 300 ms, under the same nonce, and credited any probe to the one that it had asked last. So a late probe from its own campus stood for another's.

**Fix.** Each prober gets a nonce of its own. No message has changed.

**Cost.** None.

**Test.** `TestALateProbeCountsForTheCampusThatSentIt`, which failed before.

**Read by the same test:** while one of three campuses was silent, each vain request to it put off a member's own next test, for good. It no longer does. `TestASilentCampusPutsOffNoTest` failed before.

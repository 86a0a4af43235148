# A late probe counted for another campus

**Found by** an independent test of the clients' networks, on real processes.

**How it showed.** Laptops behind border firewalls, on Wi-Fi that added 250 ms each way, stayed on the ring though no other campus could dial them.

**Cause.** A node asks the next prober after 300 ms, under the same nonce, and credited any probe to the one that it had asked last. So a late probe from its own campus stood for another's.

**Fix.** Each prober gets a nonce of its own. No message has changed.

**Cost.** None.

**Test.** `TestALateProbeCountsForTheCampusThatSentIt`, which failed before.

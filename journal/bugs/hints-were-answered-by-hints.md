# Hints are answered by hints, without end (open)

**Found by** an independent test of the ring, on real processes.

**How it showed.** Twelve labs had IPv4 and IPv6, and one laptop joined them by IPv6. With no blobs and no faults, six to nine machines passed 5 KB/s, the busiest with 15 to 200 KB/s (measured). A second IPv4 subnet did the same.

**Cause.** A node answered every message from another address than the listed one with a hint of a clone, and then listed that address. It did so for hints too. With one message under way by each address, two nodes flipped each other's entry and hinted back at every round trip.

**Test.** `TestAHintFromASecondAddressDrawsNoHint`. Without a fix, 20 hints of 20 are answered.

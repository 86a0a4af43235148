# Hints were answered by hints, without end

**Found by** an independent test of the ring, on real processes.

**How it showed.** Twelve labs had IPv4 and IPv6, and one laptop joined them by IPv6. With no blobs and no faults, six to nine machines passed 5 KB/s, the busiest with 15 to 200 KB/s (measured). A second IPv4 subnet did the same.

**Cause.** A node answered every message from another address than the listed one with a hint of a clone, and then listed that address. It did so for hints too. With one message under way by each address, two nodes flipped each other's entry and hinted back at every round trip.

**Fix.** A hint draws no hint. So each hint follows a message that something else paces. The busiest lab then had 3.7 KB/s in the first minute and 1.8 in the second, where one address costs 1.0 (measured, on a busy machine).

**What is left.** Nodes still list whichever address they last heard from, and pass that on. That is what the first minute costs, and a student with only IPv4 may be given a lab's IPv6 address. Keeping a listed address for as long as it answers was not tried.

**Test.** `TestAHintFromASecondAddressDrawsNoHint`. Without a fix, 20 hints of 20 are answered.

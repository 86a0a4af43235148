# A large takedown hung on the node that took it

**How it showed.** A file of 3,000 parts was taken down at a laptop. If that then slept for five seconds, every get in the network took 1.5 s for 100 s or more.
If it was switched off, 40% of the parts stayed served (measured). Found by an independent check of orders.

**Cause.** After an order of a large takedown, a node that has fallen behind waits two minutes for an informed partner. The laptop did so too, though it had all, and no other node was informed.
So each query about a key waited out its patience. And orders that have not left a node exist on no other.

**Fix.** Only an order that came from a partner starts that wait. `TestTheNodeThatTookALargeTakedownIsInformedSoonAfterASleep` failed without this.
After the same sleep the median get took 0.10 s, and 5 of 300 took over a second (measured once).

**Still open.** The orders leave at the pace of upkeep, and the command ends before they have. To wait would make it take minutes, and it cannot see other nodes' books. That was not built.
It now says how long the node must stay up. `TestALargeTakedownOutlastsTheNodeThatTookIt` is expected to fail.

**Cost.** None known. No message or format changes.

**Since then.** The test passes unmarked.

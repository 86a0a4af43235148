# The meter of upkeep missed bytes

**Who found it.** An independent check of the promises saw it differ from the kernel's count by up to a quarter around a heal. We then compared each node's with a capture of its datagrams.

**How it showed.** A lab that had restarted among twelve metered 6% less than the kernel (measured).

| Counted wrongly | Now |
|---|---|
| Bounces, hellos that came to nothing, and messages that were dropped until the node had caught up with the orders were counted nowhere. | The mux counts every datagram, and whatever no layer has been told of is upkeep. |
| So were the probes of the test of being dialled. | Both ends count them. |
| A lookup for upkeep cost its origin a flat 1,000 bytes, or nothing where the caller had forgotten that. A member put a guest's down to clients. | The router counts what each takes, at every node. |
| What labs and laptops tell their keepers for `health`, unasked, was put down to clients. | It is upkeep at both ends. |

**Cost.** Bounces of clients' messages count as upkeep too, since their receiver cannot read them. And any stranger can send datagrams. So strays are counted only up to 8 KB at once and 50 B/s, beyond which the meter is behind.
With 20 KB and 200 B/s, the clients' bounces took 600 B/s in simulated power cuts.

**Test.** `TestTheMeterAgreesWithTheKernelsCount`, on real processes in a network namespace, allows the meter to be 500 bytes behind. Without the fix it is 1,300 to 4,200 behind.

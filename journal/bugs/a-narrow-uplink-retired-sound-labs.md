# One campus's narrow uplink retired the lone labs of the others

**Found by** an independent test of the core, on real processes. [An earlier fix](a-lab-that-drops-large-packets.md) caused it.

**How it showed.** With labs of 6, 1 and 1, the large campus's uplink dropped large packets. Both lone labs reported `mtu` and stopped keeping, though they could reach each other.

**Cause.** A lab with no other keeper on its campus could take all four strikes from one campus.

**Fix.** Its last strike must come from a third campus, if there is one. There is no cost.

**Test.** `TestALargeCampusOfNarrowLinksRetiresNoLabElsewhere`, simulated, which fails without the fix. The finder's script passes.

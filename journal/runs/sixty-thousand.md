# 60,000 real nodes through every failure

**The question.** Do gets, puts and the ring keep their promises at full size through churn, a crowd, a lost campus, a split and a restart of every lab? And which parts of upkeep grow with the fleet?
[The boot works](boot-of-60000.md), but no failure has been played at this size on a fleet that took puts. It takes 200 VMs of eight cores.

The rung below is not clean: [6,000 nodes](upkeep-on-6000.md) still pass the limit on upkeep, so this run is expected to as well. It is made now so that whatever shows only at this size can be mended before the next.

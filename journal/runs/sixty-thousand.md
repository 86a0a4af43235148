# 60,000 real nodes through every failure

**The question.** Do gets, puts and the ring keep their promises at full size through churn, a crowd, a lost campus, a split and a restart of every lab? And which parts of upkeep grow with the fleet?
[The boot works](boot-of-60000.md), but no failure has been played at this size on a fleet that took puts. It takes 200 VMs of eight cores.

The rung below is not clean: [6,000 nodes](upkeep-on-6000.md) still pass the limit on upkeep, so this run is expected to as well. It is made now so that whatever shows only at this size can be mended before the next.

**The records were lost.** The run began at 09f032b6, but they were not fetched before the budget for machines ran out. It cost 846 core-hours, and proves nothing.
One host's log was seen, up to 200 s: 4 of about 4,460 puts were refused in the fill, and none of its first 2,942 gets failed. Next time, fetch as the run goes.

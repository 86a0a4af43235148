# A restart forgot that a lab was away (mended)

**How it showed.** When every lab rebooted a minute after a healed split, holders replaced 4,700 records that were sound. That took 1,300 B/s at the mean lab and 4,400 at the busiest, among 1,200 simulated nodes.

**The cause.** A holder of an extra copy knows the labs beyond the cut only by another's word. Its log gave their last answer as zero, and the next run read that as 1970.
So they were away no longer, many silent labs counted as dying, and their copies as gone.

**The fix.** Zero is read as never. `TestALabThatIsAwayByAnothersWordIsStillAwayAfterARestart` fails without it.

# A put was acknowledged with a holder that had long been dead

**How it showed.** On slow links, the first holder of a 20 MiB blob died for good while the others were still taking theirs. Ten seconds later the put said 201, and named it.
Two crashes then lost the blob. Found by an independent check of the core, in 3 runs of 3; 7103b56 does the same.

**Cause.** A keeper counted as a holder from its receipt on, however long the rest of the put took.

**Fix.** Before the record is written, and again before the put is acknowledged, each holder whose word is over 0.4 s old is asked whether it has a durable copy.
One that is silent or says no is dropped, and the put goes back to storing. A machine can still die in the last round trip: that is one of the two crashes which a put survives.

**Cost.** One more round trip, or two, for a put that takes over 0.4 s. A quick put sends nothing more. A holder that is silent for two seconds and then returns leaves an extra copy. No format changes.

**Test.** `TestAPutCountsNoHolderThatHasGoneMeanwhile`.

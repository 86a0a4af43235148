# Small labs that stay on deleted and refetched the same copies for ever

**Found by** an independent test of the core, on real processes.

**How it showed.** Six labs close at night, and the three that stay on are too small for all the material. With no client and no fault, each of the three fetched and deleted 79 to 140 KB/s (measured).

**Cause.** A blob wants two copies on labs that stay on, if such labs have room. At 90% a lab had none, so it took those copies for surplus. Deleting them gave it room, and so they were wanted again.

**Fix.** Whether a copy is surplus is judged on the state after the deletion (`Choice.After`), with the deletions that are under way counted in, since a disk reports them late.

**Cost.** Such a store now rests at about 90%, where it used to swing below 80% (simulated).

**Test.** `TestSmallLabsThatStayOnComeToRest`. Without the fix, twelve idle minutes make 4,606 copies of 300 blobs.
It passes on five seeds of six. With `-shift 3` one copy is made after the three minutes that it allows: an overfull store moves a blob away late, and does not get it back. Why it is late was not traced.

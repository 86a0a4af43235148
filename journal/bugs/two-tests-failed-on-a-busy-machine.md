# Two tests failed on a busy machine

An independent check ran `make test` at cf50dd8 on 24 shared cores, and two tests failed.

**A stopped node's port had been taken.** `localnet.Node` wrote the port that it was given into its `Spec`, so every test that restarted a node from that `Spec` asked for the old port again.
The `Spec` now stays as it was asked for, and each run takes a free port.

**"The attack has missed"** in `TestFalseReportsDoNotSlowAHolderForOthers`. The liar must get its own pace down to a sixteenth. It claimed 1,600 datagrams a second, and a holder lowers its pace only to what is claimed.
An idle machine's holder starts near 200,000, so that was enough. A busy one's may never have measured a fast link.
Load alone did not reproduce it: 12 runs of 12 passed on two crowded cores. With the holder capped at 5,000 a second the first run failed with that message (measured).
The liar now claims 100 a second, and passes 3 runs of 3 under that cap, and 12 of 12 without. The test's limits are unchanged.

Two more failed once the tests ran side by side. One read the authority's address from its first line of log, which its first contact with a node can now precede. The other called the roll once, where the command retries.

`TestACourseIsReadAndCorrectedWhileMostMachinesAreOff` once got the right edition, confirmed, with five labs of nine off ten seconds after the founding. Most likely those were on no list yet. It now waits for their votes first. That change has had no independent check.

# A comparison forgot which copies were still to be told of

**How it showed.** The start of 24 full labs took 9.4 KB/s of upkeep on real processes, and 10.5 in the simulator.

**Cause.** A comparison began by emptying the list of copies to check with that partner, and then searched the whole store for the same ones.

**Fix.** It keeps the list, and leaves those copies out of its digests. [The decision](../decisions/holders-after-a-start.md) has the figures.

**Test.** `TestHoldersDoNotSearchForTheCopiesThatTheyHaveYetToTellOf`.

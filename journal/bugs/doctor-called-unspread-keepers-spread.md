# `doctor` called keepers spread before their lists were

**Found by** an independent test of the core, on real processes.

**How it showed.** For two minutes after laptops had been drafted beside labs on one campus, `doctor` said that the loss of any campus would need no operator. A cut of the labs' campus then stopped the others' puts, in four runs of five.

**Cause.** The margin was that of the node's view of the keepers. The agreed lists follow the view [only as upkeep has room](laptops-waited-for-labs-that-all-kept.md).

**Fix.** It is the least of the view's, and of the agreed lists that rest on the node. There is no cost.

**Test.** `TestNoLabCallsTheKeepersSpreadBeforeItsListsAre`, simulated, which fails without the fix.

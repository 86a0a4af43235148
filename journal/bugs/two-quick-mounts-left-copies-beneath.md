# Two mounts within seconds left copies beneath

**Found by** an independent test of the operator's tools, on real processes. A disk at `store/` and then one over the data folder left up to 550 blobs in no store, and two disks at `store/` left three.

**Causes.** The store looked for a new mount only every two seconds, and took copies onto the new disk meanwhile, which it did not hold open.
A node that reopened its folder did not take over the directory that it held beneath `store/`. And root's look beneath missed a mount that another hid.

**Fix.** The store looks before each new copy, and hands on what it holds. The look beneath reads the table of mounts again after each unmount.
The case then still failed as root, twice of two: the last place that was noted for a copy was the empty upper volume, and the store gave the copy up. It now tries each buried file in turn.

**Cost.** One `statx` more for each copy. Not measured.

**Tests.** `TestCopiesAreFetchedFromBeneathTwoMountsInQuickSuccession` and `TestACopyIsFetchedFromTheLowerOfTwoCoveredVolumes`.

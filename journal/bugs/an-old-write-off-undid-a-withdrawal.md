# An old write-off undid a withdrawal (open once all keepers are replaced)

**How it showed.** In an independent test of the operator's tools, four labs were restored, written off, and went on as keepers. Later they were off while the others restarted. Their blobs were then called lost, and a publish from a new laptop undid a withdrawal for good.

**Cause.** Only a running process remembered that a machine had run since its write-off. Gets, searches and audits each had their own rule, and two of those asked only whether there had ever been an order.

**Fix.** `Index.IsGivenUp` is the one rule. A node logs the first message that it has from a machine after that machine's write-off, and only a later order gives it up again.
To be in the view is not enough, since the dead stay there for a while.

**Cost.** A new kind of record, of 17 bytes for each such machine. Version 0.3.0 takes a journal that has one for damaged (read, not run). A machine that is written off while it runs, and then destroyed, needs a second write-off.

**Limits.** One of a key's keepers must have heard the machine, so this does not outlast the replacement of all of them while it is off.

**Test.** `TestAnOldWriteOffGivesUpNoMachineThatHasRunSinceThoughTheKeepersRestart`.

**Open.** Keepers do not pass on who has run since a write-off, nor which labs they miss. `TestAnOldWriteOffGivesUpNoMachineThatHasRunSinceThoughTheKeepersAreReplaced` is marked. A fix would send both along with a partition's records, and was not tried.

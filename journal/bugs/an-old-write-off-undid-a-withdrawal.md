# An old write-off undid a withdrawal

**How it showed.** In an independent test of the operator's tools, four labs were restored, written off, and went on as keepers. Later they were off while the others restarted. Their blobs were then called lost, and a publish from a new laptop undid a withdrawal for good.

**Cause.** Only a running process remembered that a machine had run since its write-off. Gets, searches and audits each had their own rule, and two of those asked only whether there had ever been an order.

**Fix.** `Index.IsGivenUp` is the one rule. A node logs the first message that it has from a machine after that machine's write-off, and only a later order gives it up again.
To be in the view is not enough, since the dead stay there for a while.

**Cost.** A new kind of record, of 17 bytes for each such machine. A machine that is written off while it runs, and then destroyed, needs a second write-off.

**Test.** `TestAnOldWriteOffGivesUpNoMachineThatHasRunSinceThoughTheKeepersRestart`.

**Once all keepers had been replaced,** nobody knew any more who had run since a write-off, or which labs were missed. Now a keeper takes both over from its four nearest neighbours, from 30 s after its start and then hourly.
That is four small calls an hour. A keeper can still be ignorant in its first minute, but a verdict asks 24.
`TestAnOldWriteOffGivesUpNoMachineThatHasRunSinceThoughTheKeepersAreReplaced` was marked, and `TestALabIsDownThoughAllWhoSawItHaveBeenReplaced` is new.

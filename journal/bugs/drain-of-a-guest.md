# A drain never ended on a guest, or with a journal that fails

Found by an independent check of the operator's commands.

**How it showed.** A lab machine behind a firewall, or on a full volume, gave up all its copies, and `drain` went on waiting. And a machine that had been drained stayed under `missing` everywhere.

**Cause.** A node learns that its lists are retired only by reporting. A guest never reported, and a report waits for a sync. Nothing but a write-off took a machine off the list of those that were seen.

**Fix.** A guest that drains reports like any other node. One whose journal fails sends a report with nothing in it, which needs no sync, and merges the reply.
Its own hand-off then stays in its memory, so it still waits if the others need that. A keeper does not miss a machine whose last report said that it drains.

Laptops and distant keepers hear no such report. But every keeper that has the machine in view hears it say that it is no lab machine any more, and passes that on with the list that laptops copy.

**Cost.** Those reports, and one byte, once, in each laptop's copy of the list.

**Tests.** In `internal/sim/storm`, `TestADrainEndsOnAGuestAndWithAJournalThatFails`, `TestKeepersListNoDrainedMachineAsMissing` and `TestALaptopListsNoDrainedMachineAsMissing` fail without the fix.
`TestADrainWaitsForAHandOffThatItsJournalCannotTake` guards against a drain that ends too soon.

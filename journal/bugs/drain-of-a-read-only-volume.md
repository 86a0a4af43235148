# `drain` did not end on a volume that had turned read-only

**How it showed.** All copies were handed over, but the command went on waiting, and blamed missing machines. Found by an independent check of the disks.

**Cause.** A node is drained only when no history needs its vote. It hands that over in a report, and sends none that it has not synced: after a restart it would vote as if it had never done so.

**Fix.** To report without a sync would trade a wait for a risk of a false 404. So the node [asks without telling](drain-of-a-guest.md), until the others have retired its lists. If they cannot, the command says what to do.

**Cost.** Those questions, during a drain. No format changes.

**Test.** `TestADrainEndsOnAVolumeThatTakesNoWrite`.

# `drain` does not end on a volume that has turned read-only

**How it showed.** All copies were handed over, but the command went on waiting, and blamed missing machines. Found by an independent check of the disks.

**Cause.** A node is drained only when no history needs its vote. It hands that over in a report, and sends none that it has not synced: after a restart it would vote as if it had never done so.

**Not fixed.** To report without a sync would trade a wait for a risk of a false 404. The command now says that the copies are safe, and what to do. It is a known issue.

**Test.** `TestADrainEndsOnAVolumeThatTakesNoWrite`.

**Since fixed.** The node now [asks without telling](drain-of-a-guest.md), and the test passes.

# "All is well" with dead disks, full disks, or no room for a put

**Found by** an independent test of the operator's tools, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Four stores hung, and blobs had no readable copy. `health` counted four copies of each, and `authority lost` listed none. | The nodes answered the audit from memory. | One whose copies do not count says so, and is taken for silent. |
| All disks of a campus filled, and it vanished from the table. | Its labs resigned. Only keepers were asked for their problems, and only silent labs were down. | A lab that answers but cannot keep is down, and gives its problems. |
| One large machine joined six full ones. Every put of 4 MiB was refused. | Only the sum of all stores was judged. | `health` fails while under three keepers have room for 4 MiB. |

**Cost.** None was measured. The audit's reply has two new flags and an optional tail.

**Tests.** `TestABlobIsLostOnlyIfNoDiskCanBringItBack`, `TestALabThatAnswersButCannotKeepIsDown`, `TestHealthFailsWhileUnderThreeKeepersHaveRoom`.

# A yes from `ok-to-stop --for-good` went stale

**Found by** an independent test, on real processes.

**How it showed.** Four labs with large disks were approved, twenty blobs were put, and the four were wiped. 17 or 18 of the twenty were lost (measured). A store that passed 93% meanwhile, and moved its copies onto them, lost 5 of 20.

**Cause.** The answer was about the copies of that moment. It allowed for one kind of change, the deletion of a surplus copy, and for no put and no move.

**Fix.** It says yes only if at most two of the machines still take copies. [The decision](../decisions/a-yes-that-lasts.md) has the proof and the rivals.

**Tests.** `TestAYesToAWipeOutlastsLaterPuts`, `TestMachinesThatDrainWithAPutOnItsWayStillTakeCopies`, `TestADrainThatMayEndByItselfMakesNoYesLast` and `TestACampusMayBeWipedOnceAllButTwoOfItsLabsHaveDrained`, simulated, and `TestOkToStopRefusesABlobsLastHolders` on real processes.

# L9: three small ways to lose a copy

An independent review of 7103b56 found them, the first on real processes and the others on the disk that crashes in tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A machine said `drained`, and then became one of a put's three holders | `Drained` looked at the copies that had arrived | It also waits until none is on its way | `TestAMachineIsNotDrainedWhileACopyIsOnItsWay` |
| A disk failed for a while, and its sound file was gone afterwards | A replacement that failed removed the name unless a copy counted, and a file that is set aside does not | It leaves such a file too | `TestAFailedReplacementKeepsTheFileThatWasSetAside` |
| After `store/` was deleted and made again, a power cut took every new copy | The folder's own name was never synced | The store takes no copy until it is | `TestACopyInAFolderThatWasMadeAgainSurvivesAPowerCut` |

**Cost.** A drain waits for transfers that had begun. Nothing else.

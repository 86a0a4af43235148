# `ok-to-stop --waves` planned on a fleet that was not yet back

**Found by** the project's own test, which failed in 4 runs of 8, and by independent tests of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Just after one campus's return, the others were split into needless waves. | Their machines called the returned ones at old addresses, or before those had votes, and counted them as gone. A second plan after five seconds only hid that. | A witness that is silent is looked up, and called again. Planning begins only once no campus says that its votes are changing. |
| A wave was never safe, so the manual's loop waited for ever. | "Still changing" was taken to mean "soon safe". | Only a plain yes makes a wave. |
| That fix left no plan under 100 puts a second, as an independent test of it found. | Under puts no digest agrees, and a machine gave up at 256 blobs in doubt. Its own question had always got "cannot tell" there. | It asks after up to 131,072, a page at a time, at 32 bytes each. |
| A campus that was booting was left out, without a word. | Only keepers are listed. | The command waits for the labs that `health` misses, for `--retry`, and says how many it leaves out. |
| With its output on a full disk it exited 0, as `check` and `authority lost` did. | The write's error was dropped. | It is returned. |

**Cost** (not measured). Each campus is asked twice. Just after reboots a plan can take a minute or two. A dead partner costs each question one lookup.

**Tests.** `TestAMachineMayGoWhilePutsKeepEveryDigestFromAgreeing`, `TestNoPlanIsMadeWhileACampusIsJustBack`, `TestThePlanDoesNotCountMachinesThatAreJustBackAsGone`, `TestAPlanTellsOfTheLabsThatItLeavesOutAndOfAFullDisk`.

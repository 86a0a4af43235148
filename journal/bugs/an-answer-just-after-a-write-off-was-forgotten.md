# An answer just after a write-off was forgotten

**Found by** `TestAMachineThatReturnsFromAWriteOffIsWaitedForAgain`, when another change shifted its timing (simulated). One node made 23 needless copies after a reboot.

**Cause.** The time at which a partner was last heard is saved in whole seconds, and was rounded down. An answer in the same second as the order then seemed to come before it.

**Fix.** It is rounded up. A machine that dies within that second is now waited for, like any silent lab, by a node that restarts.

**Test.** `TestAnAnswerInTheSecondOfAWriteOffOutlastsARestart`.

**A bug of that fix.** An independent test of repair read that the rounding added a second at each load and save. Restarts could so carry a dead lab's last answer past its write-off.
A whole second is now saved as it is, at no cost. `TestRestartsDoNotCarryALastAnswerPastAWriteOff` fails without that.

# A rebooted laptop waited twice for its votes

All figures are simulated. Those of the storm are from 80059352.

**How it showed.** Storm 53004038 broke "no needless operator". Of 50 keepers most were laptops. Seven seconds after a write-off of 27 machines one laptop rebooted, and 75 s later `/readyz?voting` still said 503.

**Cause.** Two waits came one after the other.

| Seconds after the reboot | What happened |
|---|---|
| 12 | It is no keeper yet, so the lists have changed without it. Nothing waits for it any more. |
| 31 | It keeps again. A laptop that sees a full list of keepers, some of them labs, waits 30 s before it believes that labs are scarce (`role.patience`). |
| 34 | Its view shows 25 ranges. Its own histories of them are from before those changes, and still have its former run, so `Voting` says no. |
| 37 to 77 | The leaders call it, one by one. To them it is a newcomer to a full list, which is routine work. After the write-off and the changes they have no room for that, and may wait 40 s. |

**Harm.** A script that reboots machines in turn waits a little longer. The answer errs on the safe side: no list needed the laptop after the twelfth second.

**What ends it.** Time. It said 200 after 77 s, 2 s after the judge gave up. Given the time, the rest of the storm kept every promise, and the next laptops each took about a minute at most.

**Fix.** A keeper that finds its former run in a list that it takes for active, and has not heard from that leader since its ranges moved, reports to it after ten seconds, and not as routine work (`member.mayMissRetirement`).
That costs one exchange for each such range, which was not measured.

**Test.** `TestALaptopThatRebootsWhileLeadersHaveNoRoomHasItsVotesInTime` is a script, with four labs and 28 laptops. In place of the write-off it keeps every other node's account too full for routine work.
Without the fix, on 16 seeds of 16, the laptop kept again after 31 s, and had its votes after 75 or 76. That is too near the storms' 75 s to fail reliably, so the test also bounds the second wait by itself, at 30 s.
With room it takes about 36 s in all, and that story, which passed on all 16, is a test too.

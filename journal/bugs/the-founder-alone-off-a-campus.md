# A founder's death left a doubt on some seeds

**How it showed.** `TestTheFounderMayDieAtTheFirstAcknowledgement` failed once on other random streams, with 9,158 partitions in doubt. At cf50dd8 it failed on 2 of 900 further seeds (simulated).

**Cause.** In both, the other six machines had all been dealt one campus. No list could be retired without a member off its largest campus, so that one death needed a write-off.

**Fix.** That condition guarded against one campus's old disks, and went with the rule for reboots. The story then passed on 1,530 seeds of 1,530.

**Test.** `TestTheDeathOfTheOnlyKeeperOffACampusLeavesNoDoubt`.

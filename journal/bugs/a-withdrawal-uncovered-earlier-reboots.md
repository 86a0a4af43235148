# A withdrawal uncovers earlier reboots (open)

**Found by** an independent test of the core, on real processes.

**How it showed.** All labs lost power under a standing vouch, and came back. The operator withdrew it some 7 s after the boot, with exit status 0. After 85 s no lab had its votes, and 65 to 100% of absent keys lay in a gap (measured). The error asked for a plain vouch.

**Cause,** by reading. A standing vouch is a flag that is read when votes are counted (`quorum.Orders.Standing`). Nothing remembers which runs it has covered, so those that have yet to join a new list lose their votes with it.

**The fix to try.** Have `--withdraw` call the roll, and give a plain vouch for the runs that the standing one still covers, before it withdraws that. The withdrawal itself must not wait, since it is the first step after a restore. It was not built: a withdrawal just after a mass boot is exactly what follows a restore, and that vouch would then turn a gap into false 404s.
Since [the call-up](a-former-keeper-was-not-asked.md), heirs are counted some seconds later, so the window is that much longer. `/readyz?voting` waits for it.

**Test.** `TestAWithdrawalLeavesEarlierRebootsCovered` withdraws as soon as every lab serves again, and failed on 32 simulated seeds of 32. Its first power cut, with no withdrawal, leaves no gap. A fix in the command needs the same step in the simulator's `VouchStanding`.

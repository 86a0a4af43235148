# The service missed a revert in place

**Found by** an independent test, in Debian 12 under QEMU.

**How it showed.** After `service install`, a node kept its votes through two `loadvm`s of two, which can give false 404s. Under v0.3.0's unit the same program took that for a reboot.

**Cause.** The new unit may read the kernel's log, and a node that could read it went by that alone. Such a revert keeps the generation id, so the kernel logs nothing. The count of the hypervisor's notices does rise.

**Fix.** A node heeds both the log and the count, while it runs and at its start.

**Cost.** The service and root now pay [what a plain account does](a-reported-snapshot-passed-for-a-pause.md): a reboot for a live migration or a new device. One resumption can count twice, if its line comes late or has left the log by a later start.

At twenty looks a second an idle lab took 14 ms of processor time a second, where it had taken 1.4. We blamed `/proc/interrupts`, but with each interrupt's own counter it was still 10: most of it is the waking.
So beside the log a node looks twice a second, which took 3.2 against 2.5 (one run each, on a loaded machine). Such a revert can therefore go unseen for half a second. This last form was not tried under QEMU.

**Tests.** The cases "with no new id" of `TestTheHypervisorsNoticeIsASignWhereTheLogGivesNone`, and `TestTheLogIsHeededBesideTheCount`.
`TestNoticesAreNoSignWhereTheyMeanSomethingElse` demanded that the count be ignored beside the log, which was the bug.

In v0.3.1 the count was still ignored beside a battery. It no longer is: `TestARevertThatKeepsTheIdIsHeardBesideABattery`.

# A snapshot that the kernel reported passed for a pause

**Found** by comparing the code with its design. A virtual machine that is resumed from a snapshot has forgotten its later votes, and went on voting.

**Cause.** Nothing listened to the kernel. Linux logs a line when the hypervisor changes the machine's generation id.

**Fix.** A node that may store reads `/dev/kmsg`. At that line it falls silent, and starts anew as after a reboot. The run folder has the number of the last such line, so a node that was down at the time reboots too, and only once.
At first that also ended a drain, as an independent test saw: the node asked its halted loop for what to take along, and got nothing.

**Cost.** The node wakes for each line of the kernel's. A resumed snapshot that lost nothing is a reboot too.

**Plain accounts** may not read that log, and some cloud kernels lack the driver. The driver's event for user space was in Linux 6.8 only, and it has no file that shows the id.
But the kernel learns of a new id by an interrupt, and anybody may read how many there were: in `gpe_all`, or on the lines of `/proc/interrupts` that are named `ACPI:Ged` or `vmgenid`.
So where the machine has the device, the node reads that count every 50 ms, and takes any change for a resumption. The count lasts for the boot, so it also serves a node that was down.

In Debian 12 under QEMU, a plain account's lab now reboots when it is resumed while it runs, while it is down, and within one QEMU process, which keeps the id and logs nothing. Before, all three were restarts.
A pause, the taking of a snapshot and later restarts cost no vote (measured, one run each). The two kinds of line in `/proc/interrupts` were tested on files only.

**Cost.** Such a node wakes twenty times a second. An independent test measured idle labs of a plain account, on a real virtual machine with 32 processors: 17 to 20 ticks in ten seconds, against 2 to 3 before (six nodes each). That is about 2% of a core, probably for reading `/proc/interrupts`. A live migration or a device that is plugged in raises the same count, and is a reboot too.

**Limits.** The node may answer in the instant before it has read the line, or for 50 ms before it has read the count. The system's service has `CAP_SYSLOG` and the device, and so can read all of the kernel's log, but not clear it. It [heeds both signs](the-service-missed-a-revert-in-place.md).

**Beside a battery** v0.3.1 ignored the count, since a virtual battery can raise it at every change of its charge. That risked a false 404 to avoid reboots that nobody had seen, so the exception is gone.
A keeper in a laptop's virtual machine may now lose its votes at each such notice, and several on one laptop may need a standing vouch. This was tested on stand-ins for the kernel's files only: we had no such machine.

**Tests.** `TestASnapshotThatTheKernelReportsIsAReboot`, `TestAPlainAccountHearsOfSnapshots`, `TestAPlainAccountHearsOfSnapshotsBesideABattery`, `TestTheHypervisorsNoticeIsASignWhereTheLogGivesNone` and `TestNoticesAreNoSignWhereTheyMeanSomethingElse`.

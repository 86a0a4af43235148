# A snapshot that the kernel reported passed for a pause (open for plain accounts)

**Found** by comparing the code with its design. A virtual machine that is resumed from a snapshot has forgotten its later votes, and went on voting.

**Cause.** Nothing listened to the kernel. Linux logs a line when the hypervisor changes the machine's generation id.

**Fix.** A node that may store reads `/dev/kmsg`. At that line it falls silent, and starts anew as after a reboot. The run folder has the number of the last such line, so a node that was down at the time reboots too, and only once.
At first that also ended a drain, as an independent test saw: the node asked its halted loop for what to take along, and got nothing.

**Cost.** The node wakes for each line of the kernel's. A resumed snapshot that lost nothing is a reboot too.

**Limits.** The node may answer in the instant before it has read the line. The system's service has `CAP_SYSLOG` and the device for it, and so can read all of the kernel's log, but not clear it. That unit was checked by `systemd-analyze verify`, and never booted. Other accounts get no sign where `dmesg_restrict` is set: `TestAPlainAccountHearsOfSnapshots` is marked. No real snapshot was resumed: the test writes the line to a pipe.

**Other signs that a plain account could read** were weighed, and none was built. The driver's event for user space is, as far as we recall, in one release of Linux only. `/proc/interrupts` counts the hypervisor's notice, but on our test machine as two lines that are both named only `ACPI:Ged`, and other hypervisors differ. A jump of the clock is also what a pause gives, which must cost no vote.
An independent test also found a cloud kernel that has no such driver, and so gives no account a sign.

**Tests.** `TestASnapshotThatTheKernelReportsIsAReboot` and `TestTheRealLogIsReadToItsEndAndAWaitEndsWithTheWatch`.

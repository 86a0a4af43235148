# The service stopped with its disk, and never came back

**Found by** an independent test of the operator's tools, with the Debian package under a running systemd. 83ccac27 has the same lines for the default folder.

**How it showed.** The data disk dropped off the bus, and systemd stopped the node. It stayed down when the disk was mounted again. While the disk could not be mounted, calls hung, and one call made systemd try to start it without end.

**Cause.** `StateDirectory=` and `RequiresMountsFor=` make a service require the mount. So none of the node's own care for a missing disk could run.

**Fix.** The unit is only ordered after the mounts. Two commands do the rest of what `StateDirectory=` did.

**Cost.** A node whose disk is missing at its very first boot stores beneath the mount point, and brings those copies along later. `systemctl clean` no longer deletes the data.

**Test.** `TestTheSystemsServiceWaitsForItsDiskButOutlivesIt`, which reads the unit. The tester's two scripts were run again in an emulated machine.

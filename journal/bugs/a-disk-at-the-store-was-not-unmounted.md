# A disk at the store was not unmounted

**Found by** an independent test, in Debian 12 under QEMU.

**How it showed.** With a disk at `/var/lib/driftwood/store`, systemd failed to unmount it at every shutdown, and the data folder's disk with it. No loss was seen.

**Cause.** The node holds `store/` open, and the unit was ordered only after the mounts down to the data folder. So the unmount ran beside the stop.

**Fix.** The unit is also ordered after a mount at `store/`, in the usual data folder and in one that `data` names.

**Test.** `TestTheSystemsServiceStopsBeforeADiskAtItsStoreIsUnmounted`.

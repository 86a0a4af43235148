# A founder that ran as the service passed for a copy

**Found by** an independent test of the operator's tools, with the Debian package under a running systemd. Our own fix for copied founders caused it.

**How it showed.** A network that was founded as the guide says took no put until a vouch.

**Cause.** `authority found` runs as root, and had gained a second file, `founding.origin`. The unit handed only the first to the service's account, and what cannot be read proves no original.

**Fix.** The unit hands over both.

**Cost.** None. On a file system with neither births nor handles the change of owner still makes a copy of it.

**Test.** `TestTheServiceIsHandedEveryFileOfAPreparedFolder` compares the unit with what `found` writes. It fails without the fix.

# "All is well" just after every keeper had rebooted

**How it showed.** For about two seconds after all the keepers of a network came back from a power cut, `health` said "All is well" and exited with 0, while every put waited for a vouch. A script that waits for health would have gone on.

**Cause.** Health adds up what each leader has counted of its partitions. A leader first counts once it has heard from their members, and until then its counts were zero, which read as "nothing waits". The sum was then reused for two seconds.

**Fix.** A keeper that has not counted since its start says so, and health warns that the keepers of those keys have just started.

A guess from the view would not do, since the view shows who runs and not who has rebooted. We did not extend the warning to every new leader: in a large fleet some list always has one, and the death that made it is reported anyway.

**Cost.** Health warns for a second or two after any keeper starts, as it did for as long as that keeper was silent.

**Test.** `TestHealthIsNotWellForAMomentAfterEveryKeeperReboots`.

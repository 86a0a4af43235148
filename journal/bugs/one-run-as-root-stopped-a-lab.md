# One run as root kept a lab from starting under its own account

**How it showed.** An independent test on real processes ran `driftwood node` once as root, with `data` set. Root's `followed/` then stopped every start.

**Cause.** Root was kept out of the default folder only, and an unreadable `followed/` was fatal.

**Fix.** Root is refused wherever another account's node has run, unless the volume gives all files one owner. A node that cannot list `followed/` logs that, and starts.

**Cost.** Whoever wants to change a node over to root must `chown` its folder first.

**Tests.** `TestRootIsKeptOutOfAnyFolderOfAnotherAccountsNode` and `TestANodeStartsThoughItsFollowedCoursesCannotBeRead`.

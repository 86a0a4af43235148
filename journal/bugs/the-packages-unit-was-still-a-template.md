# The package's unit had three lines of a template

**Found** by reading `tools/dist`, which filled in only the program's path. The lines for the data folder's mount had been added to the template since.

**Fix.** It drops them. systemd waits for the mount of the package's own data folder anyway.

**Test.** `TestThePackagedProgramPutsAndGets`.

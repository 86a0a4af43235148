# `get -o` narrowed a shared file's mode

**How it showed.** A file of mode 664 became 644, and root took it from its owner. Found by an independent test of the commands.

**Cause.** Its replacement was created with the old mode, less the umask.

**Fix.** The replacement is given the mode, and as far as the user may the group and the owner.

**Cost.** None.

**Test.** `TestAReplacedFileKeepsItsModeAndOwner`.

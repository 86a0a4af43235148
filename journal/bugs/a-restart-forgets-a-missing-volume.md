# A restart forgets that a volume is missing (open)

**How it showed.** An independent test restarted four labs whose disks had dropped off. They took puts on the bare mount points, `health` was content, and the next boot hid those copies.
By reading, such holders also let a get say "lost", past which a publisher signs.

**Cause.** Only the running process knows that a disk belongs there, and a restart is also how an operator says to do without it.

**A fix** needs a lasting record of the mount, and another way to give a disk up. None was tried.

**Test.** `TestANodeThatIsRestartedWithoutItsVolumeStillMissesIt`, marked.

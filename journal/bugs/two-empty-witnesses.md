# Two keepers without a history confirmed a forged one

**How it showed.** `TestAForgedHistoryDoesNoHarm` failed once [leaders stood by](../decisions/heads-of-blocks.md) after a boot. It had passed by luck: before that change it failed on all three other seeds that were tried.

**The cause.** A keeper without a sound history took any of which two witnesses had "nothing sound to set against". Two others that had not been told yet were enough, whatever the rest of the list knew.

**The fix.** It asks the first keeper of the list first, and one witness with a sound history ends that leniency. Just after growth, members that are in view count towards soundness though they have not been met.
The test then passed on four seeds of four.

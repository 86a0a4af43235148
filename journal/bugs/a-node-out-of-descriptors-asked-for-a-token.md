# A node that was out of descriptors asked its own user for a token

**How it showed.** 228 puts and notes got 401 in an independent test of the core, always under a limit on open files.

**Cause.** To ask the kernel who is calling takes a socket.

**Fix.** That shortage gives 503.

**Cost.** None.

**Test.** `TestANodeThatIsOutOfDescriptorsAsksForNoToken`.

# A large upload was refused after 22 seconds

**How it showed.** With too few keepers in reach, a file of over 4 MiB got its 503 after about 20 s. A small one that had waited for its turn took 14. Found by an independent check of the clients.

**Cause.** Each part was tried for 15 s, whatever became of the others.

**Fix.** A put is tried again only within two seconds of when its upload last moved: a byte was read, another part was stored, or its own bytes kept it on the wire. An upload that has waited behind one that stalled is refused with it.

**Cost.** An upload to `/v1/files`, `/v1/folders` or `/lfs` no longer rides out a stop of all puts for over two seconds, and must be sent again. It still rides out one part's failure while others are stored. `driftwood publish` is not affected.

**Test.** `TestALargeFileThatCannotBeStoredIsRefusedInTenSeconds`, `TestAFileThatWaitedForItsTurnIsRefusedInTenSeconds`. `TestALargeFileRidesOutAPutThatFailsWhileOthersSucceed` guards the other side.

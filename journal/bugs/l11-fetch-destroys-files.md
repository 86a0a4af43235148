# L11: `fetch` ruined a finished file, and replaced `/dev/null`

**How it showed.** A fetch was paused. A second fetched a newer edition into the same place. The first went on, and wrote into the finished file.
And `fetch -o /dev/null`, run as root, put a plain file in the device's place. Found by an independent review of 7103b56.

**Cause.** Both fetches opened the same partial file, and the second renamed it while the first still held it. The rename replaced whatever had the name.

**Fix.** A fetch locks its partial file until it has renamed or removed it. One that finds it locked, or a disk without locks, uses a file of its own with a random name.
Anything but a plain file in the place of a fetched one is refused, both before the download and before the rename.

**Cost.** A fetch with a file of its own cannot resume, and leaves that hidden file behind if it is killed. No format or protocol changes.

**Tests.** `TestAPausedFetchDoesNotWriteIntoAFinishedOne` and `TestOnlyAFileIsReplaced` in `internal/course/fetch`.

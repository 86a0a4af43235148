# A small upload was refused after 19 seconds

**How it showed.** With too few keepers in reach, five bytes to `POST /v1/files` or `/lfs` got 503 after 19 s, where the limit is ten. Found by an independent check of the clients.

**Cause.** An upload lifted its call's deadline for good, and each put was then tried for 15 s.

**Fix.** A body that ends within one part has a deadline again. Its put is tried again only in the first two seconds.

**Cost.** A small upload no longer rides out trouble of over two seconds, so its client must send it again, as git-lfs does.

**Test.** `TestASmallFileThatCannotBeStoredIsRefusedInTenSeconds`.

A second check found a small file refused after 22 s behind a large one's parts. One whose length is given now has a window of its own (`TestASmallFileWaitsBehindNoLargeOne`).

Large files have [an entry of their own](large-uploads-refused-late.md).

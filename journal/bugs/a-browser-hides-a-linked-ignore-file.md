# The page published what a linked ignore file lists

**How it showed.** `.driftwoodignore` was a symbolic link. The command refused such a folder, but the page published its solutions. A file whose name is not UTF-8 was left out in silence, and so, with "Choose a folder", is a subfolder that the lecturer may not read. Found by an independent test of the clients.

**Cause.** Chromium shows a page neither links nor such names, so the folder looks like one without them.

**Fix.** [The node reads the folder](../decisions/page-reads-the-disk.md) where it runs as the lecturer, and follows such a link. Elsewhere every file is listed, and the list must be confirmed.

**What failed.** A dropped folder was asked for the link by name, through `getFile`, `getDirectory` and `getFileHandle`. Each gave the same `NotFoundError` as for a name that is absent, and the handle's own listing lacked it too.

**Tests.** `ui/disk_test.go`, in Chromium, and `TestAnIgnoreFileMayBeALinkToAFile`.

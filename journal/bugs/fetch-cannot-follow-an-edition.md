# `fetch` could not follow an edition that changed what a name is

**How it showed.** Where a file had become a folder, or the reverse, a fetch into the earlier copy failed, again and again. A file that had only become a program still could not be run.
Found by an independent check of the clients.

**Cause.** Only bytes were compared, and only a file was replaced by a file.

**Fix.** A file gives way to a folder by the same rule as to another file. A folder is always kept, as `NAME.~N~`, since the user may have put things in it. A program that is in place gets its right to run.
That right is never taken away: the user may have given it.

**Cost.** None to speed, format or protocol.

**Test.** `TestAnEditionMayChangeWhatANameIs` in `internal/course/fetch`.

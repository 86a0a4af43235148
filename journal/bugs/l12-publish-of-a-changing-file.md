# L12: a file that shrank during `publish` was published short

**How it showed.** A file of 32 MiB was truncated while it was read, as saving it again would do. `publish` succeeded with its first 5.8 MB. One that was rewritten in place came out as it was before.
Found by an independent review of 7103b56.

**Cause.** The end of the reading was taken for the end of the file.

**Fix.** The bytes read must be as many as the file had when it was opened, and its size and time must be the same afterwards. Otherwise the command fails before any root or hint is stored.

**Cost.** A file that is still growing cannot be published by its name, but only through standard input. No format or protocol changes.

**Test.** `TestAFileThatChangesWhileItIsReadIsNotPublished` in `internal/course/publish`.

# S2: `publish` followed a link that was swapped in

**How it showed.** While a folder of hand-ins was being published, a student replaced a file by a link to the lecturer's credential, and a folder by a link to the marks. Both were published.
`.env` was also published without a word. Found by an independent review of 7103b56.

**Cause.** Links were left out when the folder was listed, and each item was later opened by its path.

**Fix.** Each item is opened from its folder's own handle, an `os.Root`, which no link can lead out of. What was opened must then be the very file or folder that has the name.
Nothing waits for a pipe. Each hidden file or folder is named before it is read. It is still published: a course may need it, and leaving it out would be a silent loss of another kind.

**Cost.** One more `stat` for each item. No format or protocol changes.

**Tests.** `TestALinkThatIsSwappedInIsNotFollowed`, `TestAPipeThatIsSwappedInIsNotWaitedFor` and `TestHiddenFilesAreAnnounced` in `internal/course/publish`.

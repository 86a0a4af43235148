# `fetch` wrote through a link, and left a path with another file's bytes

**How it showed.** The user had made `current` a link to `week1`, and the course had both as folders. The fetch succeeded, and both paths had the same file. Found by an independent check of the clients.

**Cause.** Only links that lead out of the destination were refused for a folder.

**Fix.** Whatever is neither folder nor plain file is in the way, as it was for a file.

**Cost.** A destination with such a link must be changed before it can be fetched into.

**Test.** `TestAFolderIsNotWrittenThroughALink`.

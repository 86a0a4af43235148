# The takedown of an empty file stopped every course that had one

**Found by** an independent test of suspected losses, on real processes.

**How it showed.** The operator took down a package's files, an empty `__init__.py` among them. An unrelated course's empty file was then 410, and that course could never be published again.

**Cause.** All empty files are one blob.

**Fix.** The command leaves that key out and says so, and no node obeys an earlier order for it. Where one was given, the blob counts as lost until any course with an empty file is published again. It costs nothing.

**Test.** `TestLostNotesAreNamedAndNoTakedownOfThemIsAdvised`.

# Two fetches into one folder destroyed a file of the user's

**How it showed.** Two fetches ran at once over 500 files that a student had changed. About one in 1,500 was lost, and both exited 0. Found by an independent check of the fix of L12.

**Cause.** Each looked for a free `NAME.~N~`, and then renamed. The second rename replaced what the first had set aside.

**Fix.** The name is first taken by creating it exclusively.

**Cost.** A fetch that is killed at that moment leaves an empty `NAME.~N~`. An editor that saves in the instant between the check and the rename could still lose that save, [until later](fetch-lost-a-save-as-it-renamed.md).

**Test.** `TestFetchesAtOnceLoseNoFileOfTheUsers`. It is a race, so it tries 500 times.

# Root's `fetch` resumed a file that another login had planted

**How it showed.** Root fetched a script into `/tmp`, where another login had made a file with the name of its partial one. The result belonged to that login, which then changed it. Found by an independent check of the clients, on real processes.

**Cause.** Any plain file of that name was resumed.

**Fix.** On Unix, one is resumed only if it has a single link and, in a sticky folder, is the user's own. Otherwise the fetch starts anew under a random name.
An independent check of that fix planted the whole file, with the right bytes, and it was left in place. That is now replaced too. In a folder that is not sticky, whoever may write there can replace any file, and no fetch can help.

**Cost.** A user other than root can no longer fetch onto another login's file in a sticky folder, even if its bytes are right. No format or protocol changes.

**Tests.** `TestAPartialFileThatAnotherLoginPlantedIsNotResumed` and `TestAWholeFileThatAnotherLoginPlantedIsReplaced`.

# Root's `fetch` resumed a file that another login had planted

**How it showed.** Root fetched a script into `/tmp`, where another login had made a file with the name of its partial one. The result belonged to that login, which then changed it. Found by an independent check of the clients, on real processes.

**Cause.** Any plain file of that name was resumed.

**Fix.** On Unix, one is resumed only if it has a single link, and belongs to the user or to the folder's owner. Otherwise the fetch starts anew under a random name.

**Cost.** A fetch into a shared folder of a file system that changes owners may not resume. No format or protocol changes.

**Tests.** `TestAPartialFileThatAnotherLoginPlantedIsNotResumed`.

# A freed blob's 503 had no Retry-After

**Found by** an independent check of clients' requests against the promises.

**How it showed.** Every 503 is promised to carry `Retry-After`. That of a freed blob had none.

**Cause.** It was left out on purpose, since waiting does not help. But only a new put ends that answer, and one may come at any time.

**Fix.** Every 503 has the header. Commands still stop at `"freed": true`.

**Test.** `TestAVisitorIsToldThatAFileWasFreedAndNothingElse`, which used to demand that the header be missing.

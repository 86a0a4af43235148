# A withdrawal hid the editions that a takedown must erase

**How it showed.** Old editions stayed readable by key, but `course editions` and `takedown` told even the operator only that the course was withdrawn. Found by an independent test.

**Cause.** Both began by resolving the name.

**Fix.** [`course editions --withdrawn` and `takedown --all-editions`](../decisions/withdrawn-and-displaced.md), and a refusal that lists the versions.

**Test.** `TestEveryVersionOfAFileIsErasedThoughItWasWithdrawn`.

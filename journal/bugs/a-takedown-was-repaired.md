# A copy that was taken down was replaced

**How it showed.** During the takedown of a file of thousands of parts, its manifest was copied again. Found while measuring [a large takedown](a-large-takedown.md).

**Cause.** A holder that erased its copy told the others at once. That news was quicker than the order, so they saw a lost copy, and had a new one made at a keeper that lacked the order too.

**Fix.** It tells them ten seconds later. By then they have the order, or know that they lack takedowns. Each then asks about that key, as for a get, and sends the blob only once it has an answer.
A blob with under three copies that are awake waits for no such answer. On nine real nodes a takedown of 3,000 parts had four copies made, of 657 KB in all, and now none (measured once each).

**Cost.** While a node lacks takedowns, each fourth copy costs it some queries, and a round trip more. If two holders erase a blob before a third has heard from either, one copy may still be made. It is erased when the order comes. No format or message changes.

**Test.** `TestACopyThatWasTakenDownIsNotReplaced` in `internal/storage` fails without the fix.

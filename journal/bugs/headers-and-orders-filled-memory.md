# Another login took a node past 500 MB, with headers or lists of orders

Found by an independent check of what other logins can do.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 510 MB, with 2,500 empty headers on each connection | Only a header's bytes were bounded, and each name takes a hundred | A header may have 100 lines, and is given up as soon as it has more | `TestAHeaderOfManyLinesIsRefusedBeforeItEnds` |
| 600 MB, with 1,500 calls of `GET /v1/orders` | The list was made, and only then waited for room | It waits first | `TestOrdersAreListedOnlyOnceThereIsRoom` |

**Cost.** A header is read 512 bytes at a time. That was not measured.

A second check got to 460 MB with one `Trailer` line of 3,000 names. Those now count as lines (`TestARequestThatAnnouncesTrailersIsRefused`).
It got to 319 MB with trailers that were not announced. To refuse a GET with a chunked body left every other method, with which a third check got to 435 MB.
So that was taken out again, and no trailers are kept at all (`TestNoTrailersAreKeptWhileAnAnswerWaits`). A request with a chunked body is now the last on its connection.

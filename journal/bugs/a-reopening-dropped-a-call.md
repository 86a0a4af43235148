# A node that reopened its folder dropped a call

**How it showed.** On a very busy machine, `TestALateMountThatShowsTheSameStoreDeletesNoCopy` got EOF from `/v1/status`. Found by CI.

**Cause.** `http.Server.Shutdown` hangs up on a connection that it has accepted, if it reads the request only afterwards. The port outlasts a reopening so that callers wait, but such a call was lost.

**Fix.** The server stops accepting, ends its idle connections, and answers one request on each of the others within the same two seconds.

**Cost.** None.

**Test.** `TestAServerThatStopsAnswersAConnectionThatItHasAccepted` in `internal/gateway/api`.

## A test's own race, in the same run

`TestALabOnASlowDiskServesBeforeItHasListedItsStoreAndSaysSo` made listings hang only after its node had started, and judged the stop by whether three seconds had passed. On a starved machine either can go wrong.
The listing now hangs from before the start. The stop must not say that it gave up on the disk, and all that it waits for must end while the listing still hangs.

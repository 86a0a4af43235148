# W10: a stale edition was called confirmed for two seconds

**How it showed.** Right after a publication, `/v1/files/NAME` at another node gave the edition before it, with `"confirmed": true`. Found by an independent review of 7103b56.

**Cause.** The gateways reused a lookup for two seconds, and its verdict with it.

**Fix.** Only a lookup that began after a call can confirm it. Calls that come together share the next one. A lookup is reused only if no quorum answered it, and then says unconfirmed.

**Cost.** Every request by name under `/files/`, `/dav/` and `/v1/files` now waits for a lookup, or for two if one was under way. That is a round trip to the name's keepers, and was not timed. Requests by key are as before.

**Test.** `TestNoEarlierLookupConfirmsAnEdition`.

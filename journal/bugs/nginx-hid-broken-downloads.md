# Behind the guide's nginx, broken downloads passed for whole

**How it showed.** curl and wget exited 0 with half a zip. With `proxy_cache` on, `wget -c` joined two editions. Found by an independent test of the connectors.

**Cause.** nginx speaks HTTP/1.0 to the node by default, where closing the connection is the normal end. While it caches it drops `Range`.

**Fix.** The node resets such a connection. It cannot see a dropped `Range`, so the guide's block turns the cache off.

**Cost.** None.

**Test.** `TestAZipThatBreaksOffShowsItInHTTP10`, `TestTheGuidesProxyPassesRangesOn`.

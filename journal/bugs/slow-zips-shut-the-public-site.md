# A dozen slow zips shut the public site

**How it showed.** Twelve students got zips at 2 Mbit/s. Three failed, and another visitor got 503. Found by an independent test of the clients and connectors.

**Cause.** Each zip kept 64 files open ahead of its client, outside the bound that readers share. Nine filled the spool.

**Fix.** The zip's own reading ahead is gone. `Library.ReadTree` takes from the shared bound, never waits for it, and keeps only about a second's worth ahead.

**Cost.** A zip needs a few round trips to reach its full speed. Not measured.

**Test.** `TestZipsWhoseClientsPauseShareOneBoundOnWhatIsAhead`.

# W10: a wrong `--api` said "not found"

**How it showed.** `driftwood get KEY --api HOST:PORT/v1` ended with "not found" for a blob that existed. Found by an independent review of 7103b56.

**Cause.** The node's 404 was about the path `/v1/v1/blobs/KEY`, and the client took it to be about the blob.

**Fix.** An address may have a path, for a node behind a proxy. The client then believes a 404 only if `/v1/status` below that path answers as a node does.

**Cost.** One more request for each 404, at such an address only.

**Test.** `TestAWrongPathIsNotNotFound`.

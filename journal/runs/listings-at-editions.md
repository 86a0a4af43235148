# The consortium's cases after listings moved to `@editions/`

All on real processes, on three cores of a busy machine. [The decision](../decisions/listings.md) has the real clients.

- `copies-keep-to-one-edition` exits 0 on seeds 70311 to 70313, each plainly, with `XFF=1` and with `WAIT=3`. With `AT` empty it would demand the old address, which is now refused.
- Five scripts listed by name, and [were ported](listings-at-editions.diff). All pass. `s3-sync-in-an-outage-deletes-a-folder` also syncs from the edition's folder and from the old address.
- `everything-at-once`, one of the five, judged 346 listings by S3 and 279 by WebDAV among 42,021 calls, on seed 4471. It broke only what it knows to be open: fifth copies, and upkeep of 5,168 B/s.
  It now fails if it has judged no listing, if one is refused outside a gap, if a folder holds another edition's files, or if the old address is listed. Five forged listings were each caught.
- `s3-refuses-ordinary-addresses` cannot pass as written, since botocore refuses its bucket before it sends a request. No server can change that: the client's own pattern for a bucket has no `@`. The copy in that diff spells `@` as `-AT-`, and passes.
- 48 other cases that call a gateway pass unchanged, and so does the scenario `api` of the promises. `wget-joins-editions-behind-a-caching-proxy` is among them only with the guide's nginx block, by `GUIDE`. With its own it fails on v0.3.1 too.

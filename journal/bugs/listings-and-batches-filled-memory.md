# One listing, or many LFS batches, took a node past 300 MB

**How it showed.** `GET /v1/files/KEY` of a folder with 50,000 names of ampersands did so. So did 1,500 small LFS batches about a sum with 31 false hints. Found by an independent check of the clients.

**Cause.** The listing was encoded whole, and JSON makes an ampersand six bytes long. Each batch looked for 64 objects at once, and each search read all its hints at once.

**Fix.** A listing is encoded one entry at a time. All batches together look for 256 objects at once, and all searches read 1,024 hints.

**Cost.** Beyond those bounds a call waits, and then is told to retry.

**Tests.** `TestAListingIsNeverWholeInMemory` in `internal/gateway/files`, and `TestManyBatchesAtOnceMakeFewCalls` in `internal/gateway/lfs`.

# rclone still synced from an edition in doubt

**How it showed.** Through a cut-off node, `rclone sync :http:` deleted a newer edition's files, and `rclone copy :s3:NAME/FILE` overwrote one. Found by an independent test of [the first fix](a-stale-node-deleted-newer-files.md).

**Cause.** Only WebDAV and S3 listings were refused. `/files/` and single objects must go on working offline for people.

**Fix.** A `GET` by name from rclone gets 503 while the edition is in doubt, by every gateway. Its `HEAD` is answered, since rclone takes a file whose `HEAD` fails for absent.

**Cost.** Offline, rclone reads only by key. It is known by its `User-Agent`, so other programs that mirror `/files/` still get the edition in reach.

**Test.** `TestRcloneIsGivenNothingOfAnEditionInDoubt`.

**Since then.** [The refusal of a listing is the same for every client](../decisions/listings.md). That of one file by name is gone with the guess from `User-Agent`: rclone gets the unconfirmed edition's, as curl does, and `--update` keeps a newer copy.

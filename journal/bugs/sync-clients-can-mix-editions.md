# Clients that sync can mix editions

**How it showed.** The pages of a `ListObjects` V1 could be of two editions, and so can files that are downloaded by name one after another. With no vendor flag, rclone keeps another key's file of the same size. Known from earlier tests of the connectors.
On real processes, with an edition published amid 400 files, rclone by S3 exited 0 with 25 of the old one, and `aws s3 sync` with 24. We then found that `aws s3 sync` never replaced a file of the same size at all.

**Cause.** Such requests do not say which edition they continue. rclone by WebDAV compares only sizes, and `aws` replaces a file of one size only if the copy's date is the later.

**Fix.** `NextMarker` names the edition. A client that sends the last key instead is served as before.
We had argued that a sync's request is the same as that of a reader who wants the newest edition. But rclone and `aws` say who they are, and a run keeps its connections. So a connection of theirs that has been served one edition gets 412, once, for the next. rclone then begins again by itself, and `aws` exits 1.
In listings by name, `aws` is given dates that go back as editions come.

**Cost.** `rclone mount` [can fail one request on each connection](a-mount-fails-reads-after-an-edition.md) after an edition. The dates that `aws` shows and sets are not the editions' own, and it downloads all files again for each edition, as rclone does.

**Still open: other clients, and proxies.** One long-lived boto3 or DuckDB connection carries copies and single reads alike, with the same requests, and a single read must get the newest edition. A proxy's connections are no one client's, and an address is shared by many runs. A copy also escapes if it uses none of its earlier connections again, as [`aws` does after its listing](aws-sync-ends-well-with-two-editions.md).

**Still open: two keys in one folder.** rclone by WebDAV decides on path and size alone, and `aws` on a date that no key has. So a node can only move the paths, or refuse every such copy by key, though it is right in any fresh folder and the manual has always offered it.
We built the first: a folder for the key, as a name has for its edition. The marked test then passed. But `--files-from` and `--include /week/**` copied nothing and exited 0, and a copy of one file still kept the other key's bytes. That is worse, so it was dropped.

**Tests.** `TestAllPagesOfAListingByMarkerAreOfOneEdition` and `public/syncs_test.go`. `TestACopyByS3KeepsToOneEdition` and `TestRcloneWithItsDefaultsTellsTwoKeysApart` are marked as known.

**Mended since.** The memory of connections and the dates that went back are gone, since [a listing names only paths whose bytes never change](../decisions/listings.md). `TestACopyByS3KeepsToOneEdition` passes unmarked, and now reads the keys that it was listed.

## Two keys in one folder: no fix exists

Under any layout, some listed folder holds the file itself. Take two keys whose files have the same path and size, and other bytes, and let a client sync the first key's such folder and then the second's into one place.
The second listing shows a name and a size that the client already has. If it compares nothing else, it sends no further request, so no answer can reach it. The node could only lie about the size, which fails every copy; change the file's name, which is not a copy of the key;
or refuse the listing, which it cannot tell from that of a first copy into an empty folder. So this is a limit in the manual, and the marked test has gone.
What can be promised is tested: `TestRcloneSeesAChangeOfTheSameSize` for names, under any `User-Agent`, and `TestRcloneThatHeedsDatesTellsTwoKeysApart` for keys.

# W10: `rclone sync` kept a changed file of the same size

**How it showed.** "Exam at 10" became "exam at 11". `rclone sync`, run as the manual had it, succeeded and kept the first. Found by an independent review of 7103b56.

**Cause.** There were two. With its default vendor, rclone takes a WebDAV server to have neither dates nor hashes, and compares sizes alone. And everything that was asked for
by key had the same date, so a client that does compare dates saw no change between two keys either.

**Fix.** A file that is asked for by key has a date made from its own key. The manual's command has `--webdav-vendor owncloud`, with which rclone 1.60 compares dates.

**Still open.** With the default vendor rclone logs "Sizes identical" and looks at nothing else, so no true answer of the server's can help. A false size would fail its check of the copy, and to refuse
that client would break `rclone check` and every first copy. Two editions of a name in the same second also have the same date. Both are among the README's known issues.

**Cost.** Dates by key are arbitrary, between 2000 and 2017. With that flag rclone copies every file of a new edition of a name. No format or protocol changes.

**Tests.** `TestRcloneAsTheManualRunsItSeesAChangeOfTheSameSize` in `internal/gateway/webdav`. `TestRcloneWithNoVendorSeesAChangeOfTheSameSize` is expected to fail.

**Since then.** `TestRcloneSeesAChangeOfTheSameSize` passes for names. Between two keys [it is still open](sync-clients-can-mix-editions.md).

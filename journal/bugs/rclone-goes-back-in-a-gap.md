# rclone went back an edition in a gap

**How it showed.** By reading, and then with rclone in a test of the gateway. A write-off hides the newest edition's record, and a node that never served it lists the one before. A sync by S3, WebDAV or HTTP then undid a newer copy, and exited 0.

**Cause.** Neither the node nor its quorum knows of the newer edition, and rclone does not say what it has.

**Wrong guess.** We held that the node could only refuse all syncs by name in a gap, and so perhaps for ever. But an edition that is published after a write-off has a number above all that it can hide.

**Fix.** rclone and `aws` get 428 for a listing by name, and rclone for a file too, while a gap may hide a newer edition (`GapMayHideNewer`). A vouch ends that for the gap after reboots, and publishing again for the other, though the files are the same.

**Cost.** Until then those two need the edition's key, which the error gives. Each later write-off brings the refusal back for the names that lie in a gap.
Other clients are served as before, with `Driftwood-Confirmed: false`, since the contract has unconfirmed editions open.

**Test.** `TestRcloneDoesNotGoBackAnEditionInAGap`. Its marked version left no gap, so that its listing was complete and false, and no fix could have passed it. It now leaves one, and runs rclone in four ways.
All four stop at the listing, so an independent review found that the refusal of a file had lost its assertion. That is back, and fails if files alone are let through.
On real processes after a write-off, those four and `aws s3 sync` exited 1, and then 0 once the course was published again.

**Since then.** [The refusal of a listing is the same for every client](../decisions/listings.md). That of one file by name is gone with the guess from `User-Agent`: rclone gets the unconfirmed edition's, as curl does, and `--update` keeps a newer copy.

# W7: a new member published the old member's record

**How it showed.** A lecturer was admitted again, on the same data folder, and published the same course under the new full name. That succeeded, and the name was not found. Found by an independent review of 7103b56.

**Cause.** The last record signed was remembered by title alone. With the same content it was posted again, though another member had signed it.

**Fix.** Only that record's number is used now. A record is posted again only if it is the newest under the very name that is being published.

**Cost.** None.

**Test.** `TestANewMemberOnAnOldDiskSignsItsOwnEdition`.

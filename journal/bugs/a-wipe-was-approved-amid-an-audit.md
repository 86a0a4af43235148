# A wipe was approved while an audit had just found a last copy (mended)

**How it showed.** `TestNoDiskMayBeWipedWithALastCopyThatWasJustPutThere` failed once on a loaded machine: `ok-to-stop --for-good` said yes, and no other machine had the blob.

**The cause.** An audit indexes a file that was put into the store by hand, and tells the inventory only when it ends. In between the file is no stray, and no copy either, so the judge saw nothing. By reading, 51aabf68 has the same gap.

**The fix.** The judge waits for an audit that is under way, for up to three seconds, and otherwise cannot tell.

**The test.** That one meets the gap only by chance. `TestNoWipeIsApprovedWhileAnAuditHasNews` holds the audit in it, and failed three times in three without the fix.

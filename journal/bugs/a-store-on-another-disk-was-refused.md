# A fresh disk at `store/` was called foreign, and a link there got an obscure error

**How it showed.** An independent test on real processes found both.

**Cause.** `lost+found` counted as somebody's file. The error for a link was that of Go's `os.Root`.

**Fix.** `lost+found` is passed over. The error names the link, and says what to do instead.

**Tests.** `TestAFreshVolumeAtTheStoreIsTakenAndALinkIsNamed`.

# A renewal overwrote a new credential that it could not read

**How it showed.** Root ran `join --replace` while the packaged service ran under its own account. The service's next renewal put the old credential back, and the new one's only key was lost. Found by an independent check of the operator's tools.

**Cause.** The renewal spared a file only if it could read another member's credential in it.

**Fix.** It now replaces only a file in which it reads its own. The node uses the renewed certificate all the same, and logs why it is not saved. It costs nothing.

**Test.** `TestARenewalSparesAFileThatItCannotRead` in `internal/member/enrol`.

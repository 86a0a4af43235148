# A store that could not be written had no warning until a put came

**Found by** an independent test of the operator's tools, after a restart.

**Cause.** A store passed for writable until it had refused a copy.

**Fix.** It makes and deletes an empty file when it opens.

**Test.** `TestAStoreThatTakesNoFilesSaysSoBeforeAnyPut`.

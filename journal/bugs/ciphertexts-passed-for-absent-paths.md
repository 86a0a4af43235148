# Ciphertexts passed for absent paths

**Found by** independent tests of the operator's tools and of the clients.

**How it showed.** `takedown NAME/PATH --all-editions` passed over restricted editions and exited 0, while the class read on. `check exam/week-1` said "not found".
And after the upgrade from v0.3.1, a takedown by name refused every large file of an older course, since the earlier edition "has another file there".

**Cause.** Those tools open an edition without its key, and took "no such path" among its ciphertexts for absence. The guard against a swapped file compared the keys of manifests, which the upgrade changes.

**Fix.** `Library.Descend` itself says that an envelope's paths cannot be seen, so no caller can get that wrong. `--all-editions` then takes nothing down, and lists what it could read. It says "retry later" only where that can help.
Two manifests count as one file if both prove the same sum. A stated sum is not enough, since the publisher may be hostile.

**Cost.** The second reads both forms of the file once. `check` still takes a restricted course only whole.

**Tests.** `TestARestrictedEditionIsNotTakenToLackAPath` and `TestAFileThatWasOnlyCutAnewIsUnchangedButOneThatClaimsItsSumIsNot`.

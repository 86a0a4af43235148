# A large file that had been taken down was acknowledged again

**How it showed.** `publish`, `POST /v1/files` and `git push` succeeded for a file of 9 MB whose sum had been taken down, and every read of it got 410. Found by an independent check of the clients.

**Cause.** The sum of a file that is cut is no blob's key, so no put noticed.

**Fix.** A publication asks whether the sum was taken down before it puts the file's manifest, and an LFS upload before it puts anything. Both then get 410, as for a small file.

**Cost.** One more question to the node for each large file. The parts of a stream are stored before its sum is known, and stay, as they do after any takedown without `--erase-parts`.

**Test.** `TestAFileWhoseSumWasTakenDownIsRefused`.

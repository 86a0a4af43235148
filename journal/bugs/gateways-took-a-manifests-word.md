# A file was served under a false sum, and two files shared a tag

**How it showed.** `/files/` served whole a file whose manifest stated another's sum, and so one that had been taken down. And where one edition had a large file and the next its manifest's text, a browser got 304 for the other's bytes.
Found by an independent check of the clients.

**Cause.** Gateways checked each part, but not the whole. A tag was the key, which stands both for a manifest's text and for its file.

**Fix.** A file that is read from its start is hashed as it goes, and a false one ends short. Ranges within it are still served: they are the bytes that its key names. By name, a file that is a manifest's text has a tag of its own.

**Cost,** reckoned. A second SHA-256 over each whole download. A 304 by name reads the file if it has under 4 MiB.

**Tests.** `TestAFileThatIsNotWhatItsManifestSaysIsNeverWhole` and `TestAFileAndItsManifestsTextHaveDifferentTags` in `internal/gateway/files`.

# H5: the Debian package's service could not start

**How it showed.** The package said `sudo driftwood join TOKEN && sudo systemctl start driftwood`. The service then exited at every start. Found by an independent review of 7103b56.

**Cause.** `join` went on to run the node as root, in the service's data folder, and left files there that its account could not open.

**Fix.** Root runs no node in the default data folder if that belongs to another account. `join` stops after the credential and says how to start the service, and `node` refuses.
The package's text now has `--no-start`, as the manual had.

**Cost.** None.

**Test.** `TestRootLeavesNoFilesInTheServicesFolder`, which needs root.

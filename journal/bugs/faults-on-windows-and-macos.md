# Faults on Windows and macOS (partly open, and no fix has been run there)

An independent test read the code against other projects' reports, and ran v0.3.1 under Wine 8.0 with a stand-in library and a patched Go.

**No node has run on Windows, or under Wine.** Debian 12's Wine 8.0 starts no program of this Go. Debian 13's Wine 10.0 starts them, but refuses an `ioctl` that Go makes on every UDP socket. We patched neither.
Under Wine 10, 311 short tests of 25 packages passed, 13 were skipped and 59 failed (measured, at about cc662f65):

| Failures | Cause |
|---|---|
| 39 | They open a UDP socket. |
| 6 | Wine makes no symbolic links. |
| 6 | They assume Linux's tools or file names, or that nobody's socket can be told. |
| 5 | The data folder's handle stays open, so the test's folder cannot be deleted. |
| 2 | Run notes do not read back, since Wine gives a file's last write for its creation (measured). |
| 1 | Two fetches run in one folder with the locks switched off, and one says that it could not write its receipt. |

| Fault | Fix | Tested on Linux by |
|---|---|---|
| A full or damaged disk was looked for under POSIX numbers, which Windows never returns. | `vfs.Is` knows both. | `TestAFullDiskIsKnownByEachSystemsOwnNumber` |
| The task would not restart a crashed node, ran below normal priority, kept no log, and was in UTF-8. | A trigger each minute that is ignored while the node runs, priority 4, `--log-file`, and character references, which read alike in any code page | `TestTheTaskIsInASCIIAndKeepsANodeRunningWithALog`, `TestALogFileSaysWhyANodeDidNotStart` |
| `service install` said that a node had started, though none ran. | It asks the node. | `TestInstallSaysThatANodeHasStartedOnlyIfOneAnswers` |
| Telling the node's own user needed `netstat`, and did not ask whether the socket was still open. | It reads the kernel's table. If we have its layout wrong, nobody is taken for the user. | `TestOnlyAClientsOpenSocketNamesItsProcess` |
| `fetch` saved `Smith et al.` without its dot, in silence. | It says so. To leave the file out would serve the student worse. | `TestANameThatWindowsShortensIsAnnounced` |
| Every start counted as a reboot, since a restored image puts the count of boots back. | The boot's name is a random word in a volatile registry key, and the run folder is under `%TEMP%`. Logging off counts as a reboot. | `TestEachPlatformsRunFolder`, and under Wine `TestABootKeepsItsName` and `TestAKeyThatWouldOutlastARebootIsRefused`. A whole restart has never run. |
| The command's tests did not compile for Windows. | Two signals moved into a helper, which brought some twenty files along. | `make cross` |

**Still open.**

- macOS 15 asks consent for the local network. The guide says so, and the program does not detect it.
- The log is set aside only at a start.

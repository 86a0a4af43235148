# Faults on Windows and macOS (partly open, and no fix has been run there)

An independent test read the code against other projects' reports, and ran v0.3.1 under Wine 8.0 with a stand-in library and a patched Go.

**Debian 12's Wine 8.0 starts no program of this Go as it is.** A test binary ends with `bcryptprimitives.dll not found` before `main` (measured). We did not patch either, so the fixes below are compiled for Windows, and their logic is tested on Linux. That is all.

| Fault | Fix | Tested on Linux by |
|---|---|---|
| A full or damaged disk was looked for under POSIX numbers, which Windows never returns. | `vfs.Is` knows both. | `TestAFullDiskIsKnownByEachSystemsOwnNumber` |
| The task would not restart a crashed node, ran below normal priority, kept no log, and was in UTF-8. | A trigger each minute that is ignored while the node runs, priority 4, `--log-file`, and character references, which read alike in any code page | `TestTheTaskIsInASCIIAndKeepsANodeRunningWithALog`, `TestALogFileSaysWhyANodeDidNotStart` |
| `service install` said that a node had started, though none ran. | It asks the node. | `TestInstallSaysThatANodeHasStartedOnlyIfOneAnswers` |
| Telling the node's own user needed `netstat`, and did not ask whether the socket was still open. | It reads the kernel's table. If we have its layout wrong, nobody is taken for the user. | `TestOnlyAClientsOpenSocketNamesItsProcess` |
| `fetch` saved `Smith et al.` without its dot, in silence. | It says so. To leave the file out would serve the student worse. | `TestANameThatWindowsShortensIsAnnounced` |
| The command's tests did not compile for Windows. | Two signals moved into a helper, which brought some twenty files along. | `make cross` |

**Still open.**

- Every start on Windows counts as a reboot, unless the operator names a run folder. A default under `%TEMP%` would rest on the boot counter alone, which a restored image puts back, and that could make false 404s. A volatile registry key might do, but not untried.
- Under Wine five tests left a handle open, one could not write a receipt, and two tunnel tests hung. None is traced.
- macOS 15 asks consent for the local network. The guide says so, and the program does not detect it.
- The log is set aside only at a start.

# An invitation is honoured only while its folder is sealed

**Problem.** [A restored authority honoured spent and withdrawn tokens](../bugs/a-restored-authority-honours-old-tokens.md). That entry said that no fix was possible, since a backup has the very bytes of
a folder in which the token must work. That guess was wrong: it has the bytes, but not the folder's time of change, and a disk's image that has both starts with a boot.

| Option (all reckoned but the last) | A copy put back | A disk's image | A restart of `serve` | `invite`, then the first `serve` |
|---|---|---|---|---|
| Honour only what is newer than the server's start | caught | caught | needs the operator | needs the operator, which breaks scripts that start both at once |
| Count uses in a folder that a reboot empties | misses a withdrawal, which is a bare `rm` | caught | free | only if both processes share that folder |
| Record uses in the network | caught | caught | free | no join without a quorum, so the first machines cannot join |
| **Seal the folder with the boot, its inode and its time of change** | caught | caught | free | free |

**Choice.** The seal, in `seals/`, written anew after each use. A running server also remembers its counts, which catches a file system that is rolled back under it.
A broken seal holds the token, and `authority reopen` is the operator's word that nothing was restored.

**Price.** One command after each reboot of the authority's machine, if tokens are open. Uses are claimed under a lock, so one process redeems; the syncs are outside it.
A crash between a use and its seal holds that token too.

**Left.** A snapshot that is rolled back with no reboot keeps its seal. It revives a withdrawn token, and a spent one if the server was stopped. The first option would catch more of that, at the price of an operator for each crash.

Tests: `TestAnAuthorityFromAnOldBackupHonoursNoSpentToken`, and `internal/member/authority/uses_test.go`.

# A restored keeper counted as restarted if it had synced no record since the backup

**How it showed.** `TestARestoreIsNeverTakenForARestart` failed now and then: one of three restored keepers kept its vote, and refused its own write-off. At first only the test was changed, to wait until each keeper had the record.

**Cause.** We looped the old test on v0.3.0, and printed the counts at each start. A restored keeper counted as restarted in 4 runs of 91. In one, two keepers had a note of 17 records and a log of 13, and the third 14 and 14.
That one had acknowledged its copy, and was killed before it synced the key's record, since two are a quorum. Its log had lost nothing, so no 404 was false.
But it had lost an acknowledged copy, and a folder that was put back must count as a reboot, or the guide's write-off is refused. So the system was at fault.

**Fix.** [The note now names a file of the data folder](a-note-vouched-for-other-files.md). The test has its first form again, and also checks that all three say `reboot`.

**Limit.** A restore that writes into the old files, and takes no synced record away, is still a restart. That keeper has forgotten nothing that it voted on.

**Tests.** That one, and the case `copied` of `TestANoteProvesARestartOnlyOnTheFilesThatItsProcessLeft`, which fails every time without the fix.

# One slow reader held another's get for minutes

**How it showed.** While the holders were busy, a get of 2 MB took 106 s, or failed, if a recent reader on its campus had an uplink of 20 KB/s. Found by an independent check of hostile members.

**Cause.** An idle reader outranks a busy holder, and a transfer took in no source that ranked below its first, however slow that was.

**Fix.** When a transfer that a reader began brings under 512 KiB in half a second, the busy sources join it. Suspects still do not.

**Test.** `TestBusyHoldersHelpAReaderOnlyOnceItIsSlow`. On real processes those gets now take 0.4 to 1.0 s (measured, three runs).

**Cost.** A client whose own link is under 1 MB/s draws on busy holders too, where readers used to serve it alone. No message has changed.

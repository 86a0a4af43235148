# A file on a slow bad sector was read again at every audit

**How it showed.** An independent test on real processes made each read of one stored file fail after 15 s. The lab was out of work for 55 of every 90 s, with no client.

**Cause.** The audit tried each file that was set aside every time, and a read of over ten seconds makes the whole disk count as dead.

**Fix.** A file that took three seconds or more to fail is left alone for twenty times as long, and after each further failure for twice that, up to a day. It is never deleted, for it may be a last copy.

**Cost.** Such a file counts again that much later once it can be read, unless the node is restarted.

**Tests.** `TestAFileThatIsSlowToFailIsReadEverMoreRarely`.

# A gap in the Wi-Fi, or a long pause, ended a lecture

**Found by** an independent test with real players.

**How it showed.** Amid a gap of 45 s VLC exited with 0, though it outlasts the same gap from a web server. After a pause of 270 s ffmpeg got 60 frames of 900, and exited with 0.

**Cause.** Both times we broke a begun answer off, and trusted the player to come back with a range. Many take the break for the end.

**Fix.** A read of a begun answer gets its 15 s anew whenever the node had no datagram for four of them. A client that takes nothing for a minute has its parts released, and keeps its connection for a day. The sum of the file so far is kept, so a manifest that lies is still caught.

Measured once each on real processes: VLC plays on after the gap, and after a pause of 270 s ffmpeg has all 900 frames, where v0.3.1 gave it 87.

| Option | Why not |
|---|---|
| Wait for ever, whatever the cause | A lost part would hang its reader, and an overloaded network would be asked without end. |
| A longer limit on the pause alone | Each paused player would pin up to 16 MiB of parts. |
| Pauses at the public site too | Strangers could hold its requests at no cost, and a proxy in front drops them anyway. |

**A seek within the gap** got 503, and VLC gave the lecture up. It now gets its headers within the ten seconds, and its bytes once the network is back. VLC then played on after a gap of 40 s (measured). A zip of up to 10,000 entries may now be paused like a file.

**What stays.** Any other request that begins within the gap gets 503 in ten seconds. Two laptops that hear only each other do not count as cut off. A paused `/v1/blobs` is still dropped, and can be resumed.

**Tests.** `TestABegunAnswerOutlastsAGapInTheNetworkAndNoOtherFailure`, `TestASeekInAGapIsAnsweredInTimeAndGetsItsBytesAfterIt`, `TestAPausedZipHoldsNoPartAndIsWholeHoursLater` and `TestAPausedPlayerHoldsNoPartAndGetsTheRestHoursLater`.

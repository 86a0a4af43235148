# A laptop without UDP served a taken-down blob

**Found by** an independent test on real processes.

**How it showed.** A laptop started on a network that passes only TCP, and served its user a file that was taken down while it was off. At round trips of 200 to 600 ms that lasted from the seventh second until the eighth to fourteenth. At 1.2 s it did not end.

**Causes.** A node tries UDP alone for three seconds, and then pings a tunnel nine times before it uses it. The orders knew nothing of that, and took six seconds without a message for no network.
And the nine pings must fit into eight seconds, so at round trips of over 0.7 s no tunnel ever opens.

**Fix.** A node does not serve its user as offline in its first 30 s if a tunnel has returned a ping since it started or woke. An accepted connection does not count, as a captive portal gives one too. On real processes that holds from 20 to 600 ms.
A pong does not count as a challenge, since after a power cut that would keep labs from settling for 30 s.

**Cost.** A user whose node gets pongs but no session has 503s for 30 s, in place of six.

**Tests.** `TestANodeThatTurnsToTCPServesNothingThatWasTakenDown` and `TestPongsFromBeforeASleepDoNotHoldAnOfflineNodesUserBack`.

## On slow links

At 1.2 s the file is served from the thirtieth second, as no tunnel opens. Above about 1.4 s even the first pong should come too late.
With the eight seconds running from the last pong (`trial.Reset(trialTime)` in `dial`), two starts of two held at 1.2 s. That changes what nodes send, and came too late for the release.

The same test saw two more cases, which were not traced. A laptop that woke with a changed NAT mapping served the file for four to seven seconds, at round trips of 2.8 s and more.
Eight laptops of one LAN that started together served it for up to four seconds, in four starts of ten, with the labs 2.4 to 4.4 s away.

**Since then.** The eight seconds run from the last pong (`TestATunnelOpensOverASlowLink`). And a cached file is [not served without a comparison](a-returning-node-served-a-taken-down-blob.md#what-need-not-be-served), whatever the delay.
Laptops that compare only with each other remain a limit.

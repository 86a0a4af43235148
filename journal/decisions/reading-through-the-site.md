# Where only HTTPS passes, a node reads blobs and notes from the public site

**The problem.** With only ports 80 and 443 open, every read got 503 (measured, by an independent test). The student could use the public site in a browser, but then nothing is verified, cached or followed.

| Option | For | Against |
|---|---|---|
| Ask the site for `/files/NAME/PATH` | No new call | Nothing ties those bytes to a key that the node trusts. `/files/KEY` interprets manifests, so it cannot deliver one. |
| **Ask it for blobs, notes and listings of notes** | It sits beneath every gateway: three calls give `fetch`, `follow`, search, S3 and WebDAV. Names are resolved here, from signed records. | No puts and no confirmed names. Whole parts only. |
| Carry the nodes' own datagrams in a WebSocket | Everything would work, puts too. | The site becomes a relay to any member, with a session for each. Many proxies refuse the upgrade. Not built. |

Only the second was built, so no figure compares them.

**Members sign their requests.** Open calls would let strangers list the records of withdrawn courses, and would give a revoked member back what it lost. The signature covers the path and a nonce, and no time: a replay gets the same blob again, and a wrong clock does not matter.

**The site signs its answers.** The bytes need no signature. But a node that has compared orders with nobody may serve only what it follows or stores, so it needs a member's word that a key is not down, and a workplace's proxy may hold a trusted certificate. An unsigned 410 would also have had a follower erase its files. Only a member that may store is believed, as elsewhere. Its word on a key stands for 30 s.

**Nothing is proved absent.** The site's 404 is a 503 here, and no listing is complete. The site's own quorum could have been believed, but one rogue keeper would then make a false 404, which no single member can do otherwise.

**When.** While nobody has answered for a second after a start or a sleep, or for 12 s later on. The node goes on calling members, and turns back at the first answer. A cached or followed file waits a second at most for a site whose last call failed ([why](../bugs/a-sites-takedown-was-forgotten.md)).

**Measured,** in one run behind nginx as the guide has it, with a router that passes only port 443 at 100 Mbit/s and adds no delay. A file of 20 MB took 2.4 s straight after the start, and the next 1.7 s, as it did from the labs.
Once the router opened, the node was ready in a second. When it closed again, the first read got 503, and the file was whole 15 s after the change.

**What is left.**

- Students must be told the address. It could come with the credential.
- Joining and renewing do not go through the site. They are TLS already, so a member that cannot reach the enrolment server's port tries 443 at the same host, and the server can listen on both. Behind a router that dropped all else, `join` took 10 s (measured).
  A proxy that decrypts HTTPS still stops them, since the server's key is pinned. A tunnel through the site would pass that, and was not built.
- The node gets no orders, so it does not learn that a lecturer was revoked, or given a new key, until it meets a member.
- A rogue site can lead a bare title to another publisher's course of that title. A full name is safe.
- Two readers of one part each fetch it, and a read that began just as the network changed fails once.
- The page still says "Looking for the network" meanwhile.

**Test.** `TestWhereOnlyHTTPSPassesANodeReadsThroughThePublicSite`: real processes, TLS, a CONNECT proxy from the environment, and a meddler.

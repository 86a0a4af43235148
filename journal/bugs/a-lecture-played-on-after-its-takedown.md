# A lecture played on after its takedown

**Found by** an independent test of the clients, on real processes.

**How it showed.** A node said 410 to new requests, and still fetched and sent the rest of a lecture of 100 MB that was playing.

**Cause.** A file's parts are not taken down with it, and a reader looked at the file's own takedown once in 256 parts. Nor did an answer of one blob, which may have 64 MiB, look again.

**Fix.** A reader, and `fetch`, look again every half second (`course.Vigil`). They do so in the background, since the question can wait for seconds on a node that is offline or asks a site, and would stall a followed lecture.
An answer of a blob looks at the shelf before each page.
An independent test of that fix found that a followed blob, which comes from another shelf, was still sent to its end. It now has a vigil too.

**Cost.** Two questions a second for each file that is being read, and a lock for each page that is sent.

**Tests.** `TestATakedownEndsTheReadingOfItsFile` in `internal/course`, `TestATakedownEndsTheAnswerThatIsSendingItsBlob` in `internal/node`, and `TestATakedownEndsTheAnswerThatIsSendingAFollowedBlob` in `internal/gateway/follows`.

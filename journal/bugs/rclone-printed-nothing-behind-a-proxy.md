# `rclone cat` printed nothing behind nginx

**How it showed.** By WebDAV, `cat`, `md5sum` and `lsl` of one file printed nothing and exited 0. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** The file that rclone has just asked after is added to its next listing, and was remembered by the connection. nginx opens one for each request.

**Fix.** Behind a proxy it is remembered by `X-Forwarded-For`, for ten seconds. At first each such request earned one listing, but a second test showed that a classmate's listing used that up, in 9 tries of 40.

**Cost.** Behind a proxy, to copy one file and then its folder within 10 s gives a second copy of that file, beside the edition's folder. A proxy that sends no such header still has the fault.

**Why the second copy stays.** `cat` and a copy of the folder send the same listing from the same address. With the file in it, the copy gets that file twice, with the right bytes. Without it, `cat` prints nothing. A refusal would end every `cat` behind a proxy, and a 503 would have it retry into the empty listing.
To call the file a folder that holds it would need no memory, but `rclone sync` of one file would then delete its neighbours.

**Test.** `TestRclonePrintsOneFileThroughAProxyThatKeepsNoConnection`. `TestASyncBehindAProxyGetsNoFileTwice` is marked.

**Mended since.** That memory is gone, since [a listing names only paths whose bytes never change](../decisions/listings.md). `rclone cat` works in an edition's folder. By a plain path it fails, and gives that folder. The test passes unmarked.

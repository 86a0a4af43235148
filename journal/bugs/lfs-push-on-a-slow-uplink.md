# `git lfs push` timed out on a slow uplink

**How it showed.** Eight files of 20 MB over a healthy uplink of 5 Mbit/s: the push failed after seven to nine minutes, having sent about twice the bytes. Found by an independent check of the clients.

**Cause.** git-lfs hangs up after 30 s in which it neither sends nor hears anything. The node reads nothing while its window of parts drains, and can say nothing until the last part is acknowledged.
Each retry began at the first byte, and found the turns still taken by the uploads that had been given up.

**Fix.** While it works on an upload of git-lfs's, the node writes one interim answer, `102 Processing`, a line every ten seconds. It promises nothing: the status follows, as before. The puts' own limits still end an upload whose bytes do not move.

What would not do:

- A whole 102 at each beat. A git-lfs that was built with an older Go, such as Debian 12's, gives up at the sixth.
- An early 200 and spaces, as a batch has. git-lfs takes the status for success, whatever follows.
- A smaller window, or reading slowly. The sockets' buffers hold megabytes, which the client has sent long before the node has.

**Through a proxy.** A proxy holds back an unfinished header, and some take a 102 for the answer, so a request that was forwarded gets none. The node instead copies such an upload to a file with no name, and goes on with it after git-lfs has hung up.
The next try begins with a batch, which waits for that upload with spaces, and asks for the object only if it failed. It costs a write to the node's disk, and is not done where that would leave under 2 GiB free.
`TestGitLFSWaitsForASlowUploadThroughAProxy` demanded that one `PUT` be kept alive, which the three ways above rule out. It now plays the next try too, and demands the true outcome.

**Cost.** Twenty bytes in ten seconds. No format or protocol between nodes changes.

**Tests.** `TestGitLFSWaitsForAnUploadThatTakesTwentyMinutes`, `TestOnlyGitLFSItselfGetsAnInterimAnswer`.

With real git-lfs and nginx at 1 MB/s, three uploads that were hung up on ended without being sent again. But the version before also finished those pushes, by trying again, and with files of 30 MiB it was quicker:
its whole run took 115 s against 154, once each on a very busy machine. Eight files at 5 Mbit/s have not been tried on real nodes since.

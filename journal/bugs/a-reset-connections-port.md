# Another login acted as the node's user, through a port that was used again

**How it showed.** A login with no token put a blob and signed an edition of the user's course. It sent its request and reset the connection, over and over, while the user ran `driftwood status`.
Found by an independent check of the clients.

**Cause.** The node asks the kernel who owns the socket at the caller's address. After a reset that address is free at once, and the user's next connection may get it while the request still waits to be read.

**Fix.** After the kernel has answered, the node makes sure that its own end of the connection still stands, by a write of no bytes. While it does, no other socket can be connected from that address.
On Linux a socket that is only dialling counts for nothing either. The write has not been tried on macOS or Windows.

**Cost.** One system call for each connection that changes something without the token.

**Test.** `TestARequestIsNotTheOwnUsersForItsPortAlone` in `internal/gateway/api`.

# `follow` said "whole" of what did not open offline

**How it showed.** Found by an independent test of the commands, in two ways.
A lecturer who followed her own course published an edition. `following` went on saying that the old one was whole, while offline the name led to the new one, and got 503.
A large file that was followed by its sha256sum did not open by that sum offline.

**Cause.** Only a reader's lookup told the follower of a new edition, though publishing moves the name too. A sum leads to its file through a hint, which is on the network.
A review also found that a state which could not be read at the start was never read again, and that a check of every byte was not repeated if it was cut short.

**Fix.** Whatever moves a name tells the follower. `Library.Open` first asks what is followed under a sum, in the node and in the commands. Each round reads a missing state again, and scrubs until one scrub has ended.

**What stays.** A file of a course that is followed by name opens offline by that name and by its key, but not by its sum.

**Cost.** One more call to the node when a command is given a key. Not measured.

**Tests.** `TestAnEditionThatTheFollowerItselfPublishesIsFetchedAtOnce`, `TestAFileThatIsFollowedByItsSumOpensByItOffline` and `TestAStateThatCouldNotBeReadAtTheStartIsReadAgain` in `internal/gateway/follows`. The repeated scrub has none.

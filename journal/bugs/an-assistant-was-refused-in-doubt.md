# An assistant was refused on the word of an edition in doubt

**How it showed.** An assistant who had opened a course before it was shared published while her Wi-Fi was away. She got exit code 5, and was told that the name was taken. Found by an independent test of the commands.

**Cause.** Before it sends anything, `publish` looks whether the name is another's. It believed the edition that the node remembered.

**Fix.** If that edition is in doubt, the command goes on, and the node decides once it has a quorum.

**Cost.** In an outage, somebody who has no right to a name sends the files before being told so.

**Test.** `TestAnEditionInDoubtDoesNotSayThatANameIsAnothers` in `cmd/driftwood`.

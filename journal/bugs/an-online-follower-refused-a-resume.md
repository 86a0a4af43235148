# A follower on a slow link refused to resume a download

**How it showed.** A laptop followed a course of one edition, and was online with 450 ms each way. `wget -c`, `curl -C -` and aria2 got 428, 21 times of 21, though the node confirmed the edition when asked. Found by an independent test of the clients, on real processes. 83ccac27 resumes.

**Cause.** Our [fix for offline followers](an-offline-follower-continues-a-newer-edition.md) refuses those programs an unconfirmed edition. But for a followed course the first lookup waits only 1.5 seconds for the network. Listings looked again for that reason, and ranges did not.

**Fix.** Both share `lookAgain`. The range is served if a patient lookup confirms the same record.

**Cost.** One more lookup for such a range. Where the network is silent, the refusal waits for that lookup's time limit.

**Test.** `TestAFollowerOnASlowLinkResumesOnlyTheNewestEdition`.

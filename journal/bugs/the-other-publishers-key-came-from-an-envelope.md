# The other publisher's key came from the last envelope

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** After a takedown, an assistant's correction was not encrypted to the lecturer. After `authority replace`, his new paper was still encrypted to her stolen key.

**Cause.** Her key was known only from the envelope that was made last, and no order was consulted.

**Fix.** Each record has its signer's reader key with its signing key, and repeats the other publisher's. A pair whose signing key has been replaced, or whose member is revoked, is left out, with a warning. To refuse instead would keep an exam shut.

**Cost.** It goes by the orders that the publisher's node has.

**Test.** `TestTheLecturerOpensWhatHerAssistantPublishesAfterATakedown`, `TestNothingNewIsEncryptedToAKeyThatWasReplaced`.

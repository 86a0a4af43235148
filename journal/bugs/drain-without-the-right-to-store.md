# A drain never ended on a node that may not store

**How it showed.** A lab machine was given a credential without the right to store, and then drained. The command waited for ever, and blamed a lack of room. Found by an independent check of the operator's tools.

**Cause.** No node takes a copy on such a member's word, and rightly so.

**Fix.** While it has copies, it refuses the drain, and says to start it with a credential that may store. It deletes nothing, and costs nothing.

**Test.** `TestANodeThatMayNotHandOverItsCopiesRefusesToDrain`.

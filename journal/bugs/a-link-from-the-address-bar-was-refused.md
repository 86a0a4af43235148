# A link from the browser's address bar was refused

**How it showed.** `fetch`, `ls`, `follow` and `search` took `/files/algebra~d8e1013c3be1e4ef/` for a bad name. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** The node puts a pass after the name, which the parser of links did not know.

**Fix.** It drops the pass.

**Cost.** None.

**Test.** `TestALinkFromTheAddressBarLosesItsPass`.

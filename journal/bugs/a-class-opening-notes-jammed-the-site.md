# A class that opened one Markdown file jammed the public site

**How it showed.** 200 browsers opened 100 KB of notes. They waited 8 s on an idle node, and some then got 503. Found by an independent test of the clients and connectors.

**Cause.** Each held room for the text while it waited for room for the page.

**Fix.** That of [the zips](a-class-downloading-a-zip-broke-it.md).

**Cost.** None beyond that.

**Test.** `TestAClassThatFillsTheNodesRoomIsServedInTurn`.

# Markdown pages waited outside the bound on memory

**How it showed.** One visitor asked 200 times for 8 KB of Markdown that made 20 MB of HTML. The node took over 400 MB. Found by an independent test of the clients and connectors.

**Cause.** A page was made first, and held while it waited for room. The limit on its length was also checked before the sifting, whose escapes made it five times as long.

**Fix.** A page that must wait is dropped, and made again. The limit of 8 MiB holds for the sifted page too.

**Cost.** A page that waited is formatted twice. The same visit now takes 143 MB (measured once).

**Test.** `TestPagesThatWaitForRoomAreNotKeptMeanwhile`, `TestTextsThatCostTheirSquareAreGivenUp`.

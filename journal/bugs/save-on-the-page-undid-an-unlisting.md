# Save on a page that was left open undid an unlisting

**How it showed.** To correct one field put back the title and the listing as they were when the page was loaded. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** The form sent all four fields.

**Fix.** It sends only those that were changed.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`.

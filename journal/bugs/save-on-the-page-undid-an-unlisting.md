# Save on a page that was left open undid an unlisting

**How it showed.** To correct one field put back the title and the listing as they were when the page was loaded. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** The form sent all four fields.

**Fix.** It sends only those that were changed. A second test found that a text with spare spaces counted as changed for ever, so the page now compares it as the node tidies it.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`.

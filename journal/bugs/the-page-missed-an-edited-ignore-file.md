# The page missed a line that was added to the ignore file after the choice

**How it showed.** A lecturer chose a folder, listed the solutions in its ignore file, and pressed Publish. The solutions were published. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** The page sent the plan that it had made at the choice.

**Fix.** It reads the ignore files again, which a browser refuses if one has changed, and then asks for a new choice. A browser shows a page no file that was created since, an ignore file included, so the preview says to choose again.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`.

# The page blamed unreachable machines for a gap

**How it showed.** After a write-off, "All is well" stood beside "Some machines cannot be reached" and "Edition 3000100001". Before it, the page asked "Are you online?" Found by an independent test of the page in Chromium.

**Cause.** It guessed at causes that the node had not given, and took every number for a count.

**Fix.** It says only that a list cannot be confirmed, or that too few machines answer. Editions whose numbers have jumped go by their dates.

**Cost.** The commands still show those numbers.

**Test.** `TestThePageBlamesOnlyWhatIsAtFault`, in a browser. A proxy plays the node's answer.

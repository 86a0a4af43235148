# A repeated `takedown --erase-parts` erased no parts, with exit code 0

**How it showed.** A takedown by sum was interrupted after its first orders, and given again. The parts stayed, and were served. Found by an independent check of the operator's tools.

**Cause.** The sum was down, so the file could not be found by it, and the command fell back on that key alone.

**Fix.** The list of keys is kept in the authority's `plans/` before the first order is signed, and a repeat goes by it, at any node. With no such list, a file that is down already is an error, since its parts cannot be listed.

**Cost.** About 120 bytes a part in the authority's folder.

**Test.** `TestARepeatedErasureGivesAllItsOrdersOrFails` in `cmd/driftwood`.

# `fetch` could lose a save made as it renamed

**How it showed.** A file that was saved between `fetch`'s check and its rename or removal was lost. Found by reading.

**Cause.** The check and the change were two steps on the name that the editor uses.

**Fix.** The old file is exchanged with the new, or moved to a passing name, and is deleted only if its size and date are still the same there. A new file never replaces what has appeared at its name. A later fetch clears away passing names that a kill has left, if a fetch wrote their bytes. Going by the mark alone left them on exFAT, which a run with random kills showed.

**Cost.** Two more calls for each replaced file, and a listing of each folder; not measured. Where names cannot be exchanged, as on Windows and NFS, a replaced file is absent for a moment, and a file that is created in the instant before a rename can still be lost. Only Linux has been run.

**Test.** `TestASaveBetweenTheCheckAndTheRenameIsKept`.

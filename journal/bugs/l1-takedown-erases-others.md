# L1: a takedown erased blobs that nobody had named

**How it showed.** A hostile publisher listed another course's folder, files and notes as the parts of its own file. The operator took that one file down, and the other
course was gone for good. With no attacker at all, a takedown by sum destroyed a shorter cut of the same recording. Found by an independent review of 7103b56.

**Cause.** The command signed an order for every key that the manifest named. Nobody can know who else uses a part, and checking the sum does not help: a file can truly be made of others' blobs.

**Fix.** Parts are erased only with `--erase-parts`, whose help and output say the price, and a note never is. The manifest had three more ways to choose a victim, all closed:

- Its *sum* could truly be the key of somebody's blob. The sum now goes only if the operator named it, asked for the parts, or no such blob exists.
- A folder could give a note's key, or another folder's, as a file's. A path is now read before it is believed.
- A file of endless tiny parts kept the command reading. It now gives up on the sum, and takes the manifest down.

With `--erase-parts`, a file that is out of reach is *retry later*. It used to lose its manifest, and with that the only list of its parts.

**Cost.** By default the parts stay on the disks, and can be read by their keys. While too few machines answer, the sum of a file of under 64 MiB needs a command of its own.
In a gap, which may last for ever, it is enough that nobody in reach knows a blob with that key.
A file with the very bytes of the one that is taken down goes with it, whoever published it: that is what a takedown means. No format or protocol changes.

**Tests.** `TestTakingDownAHostileFileErasesNoOtherCourse` in `internal/attack`, and the last five in `internal/course/takedown`.
`TestATakedownByAnyNameLeavesNothingOfAFileAndAllOfTheRest` now gives `--erase-parts`, and demands what it did.

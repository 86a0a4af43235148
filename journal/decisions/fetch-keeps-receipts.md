# Fetch keeps receipts, outside the copy

A file that an edition renamed stayed under both names, so a glob counted its rows twice. To remove it, `fetch` must know that a fetch of *this course* wrote it *there*, and that nobody has changed it.

| Option | Verdict |
|---|---|
| Remove whatever the edition lacks, as `rsync --delete` | It loses the reader's notes. |
| Remove what has the mark in its date. No state. | The mark says only that some fetch wrote the bytes. It would remove another course in the same folder, and a file that the reader had renamed. FAT keeps no mark. |
| A hidden list in the copy | The first design, dropped before it was built. It moves with the copy, but `diff -r` of source and copy would no longer be empty, and another login could plant one in `/tmp`. |
| **A list in the user's cache folder,** for each destination and source | Chosen. A copy that was moved takes over the lines of other copies whose files it has, with their marks. |

The price: on another machine, or once the cache is cleaned, old files stay. So do those that a fetch of the whole course wrote, when only a subfolder is fetched again.

A line is appended before its file gets its name, so an interrupted fetch is cleared up too. That is one unsynced write a file. A file is hashed before it is removed, so a wrong line can
cost only bytes that were published. Removing comes last, so that a failed fetch leaves the old edition readable. [The timings](../runs/publish-and-fetch-before-and-after.md) show the cost.

**Keys.** `fetch KEY2 -o data` after `KEY1` may be a pinned dataset's next version, or a second dataset. Never to remove leaves the doubled rows, and always to remove empties a shared folder. One shared path, the first rule, takes two works
with a README each for one. The second asked for some shared bytes, and half the smaller tree's files. [An independent check](../runs/everyday-fixes-checked.md) then lost a whole course to a folder of two files,
and a training set to its test set. So half of the *earlier* tree must live on, in number and in size. A dataset whose one large file is both renamed and changed now keeps the old one, since it looks just like that test set.
It is still a guess, and `fetch` says what it did either way.

**Names.** No table says what a disk refuses, so the disk is asked. exfat-fuse answers a `:` with "no such file", which is why the cause was hidden. Such a file is downloaded before that shows, each time.
Two names are one if both open but not both are listed. Only names that fold alike are asked about, so other trees pay no call for it.
The same test keeps the removal of `Notes` from taking the new `notes` with it. Such files are left out and not renamed, since the links and scripts that name them would still be broken, with exit 0.

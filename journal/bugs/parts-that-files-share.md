# Two mistakes about the parts that files share

**Found by** independent tests of the operator's tools, on real processes.

**`check` called a destroyed file sound.** Another file had been taken down with `--erase-parts`, and shared a part with it. `check` took every 410 for a deliberate one. It now reports "part taken down", unless the file itself is down.

**`--erase-parts` spared the parts that only the named files shared.** Each file was planned alone, and left what the other had too. A plan now says with which files it shares a part, and the part goes if all of those do.

Neither fix has a cost.

**Tests.** `TestCheckNamesAFileThatLostAPartToAnothersTakedown`, `TestAPartGoesWithTheLastOfTheFilesThatShareIt`.

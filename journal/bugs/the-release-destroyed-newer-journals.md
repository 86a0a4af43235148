# Version 0.3.0 destroyed the journals of later versions

**Found** by a review of the code: journals had gained a kind of record, and histories the name of their founding, but the folder still said format 5.

**How it showed** (measured, on real processes). Four labs that 67a7643f had founded were restarted with v0.3.0. It took every journal for damaged, and went on without it. Puts and absent keys got 503, and still did 30 s after a return to the newer program. The copies were kept.

**Cause.** Each change was judged by whether new programs read old data. Nobody ran the old program on new data.

**Fix.** The format is 6, so v0.3.0 refuses the folder and changes nothing. Every record of format 5 means the same in format 6, so the migration only rewrites the file `format`.

**Cost.** An upgraded machine cannot go back.

**Tests.** `TestAFolderOfFormat5IsMarkedSoThatItsProgramRefusesIt`. `TestFoldersOfOldProgramsOpenWithNothingLost` has two more networks, which v0.3.0 wrote.

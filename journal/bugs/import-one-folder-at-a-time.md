# Importing one folder at a time named old editions

**How it showed.** Twelve folders of v0.2.0 were imported with the manual's command, one each. Some printed edition 16 of 17 as the course, and one brought back a blob that had been taken down while its lab was off. Found by an independent test of the operator's tools.

**Cause.** The command can know only the folders that it is given, and the manual's example gave it one.

**Fix.** The manual and the command's help name all folders in one command, which the same test showed to be right, and say what to do where that is impossible. The program is unchanged, so there is no new test.

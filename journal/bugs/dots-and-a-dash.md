# A path with `./` was "not found", and `fetch -o -` made a file

**How it showed.** `driftwood fetch algebra/./a.txt`, as a loop over the output of `find` spells it, said *not found* for a file that was there. `fetch -o -` exited 0 with nothing on standard output, unlike `get`,
and left a file named `-`. An independent check of the clients noticed both.

**Cause.** Each step of a path was looked up as a name, and so was the dash.

**Fix.** The commands pass over `.`, and refuse `..` and `-o -` with exit code 2. It costs nothing: `-o ./-` still names that file.

**Tests.** `TestAPathWithDotsIsNotDenied` and `TestFetchTakesNoDashForAFile` in `cmd/driftwood`.

**A bug in the fix.** `fetch algebra/.` then wrote into the current folder, and not under the course's name. Another independent check found it, and the same test now shows it.

# An empty argument, or `..` after a link, named another file

**How it showed.** `driftwood publish "$UNSET" --name algebra` published the current folder, with the lecturer's credential in it. In a folder that was reached through a link, `../x` was another file
than to every other program: `put` stored the wrong one, and `get -o` overwrote it. Found by an independent check of the clients.

**Cause.** The library that reads the command line made each path absolute by its spelling alone, from `$PWD`.

**Fix.** Paths have a reader of their own, which follows links up to the last `..`, and refuses an empty one. So are an empty `--name` of `publish` and an empty `--campus` of `write-off`, which meant "none" and "whoever is missing". It costs nothing.

**Tests.** `TestDotDotNamesWhatItDoesForOtherPrograms` and `TestAVariableThatIsNotSetNamesNothing` in `cmd/driftwood`.

# `ok-to-stop` judged only the last of two campuses

**How it showed.** By hand, on three campuses: `ok-to-stop --campus c1 --campus c2` said "It is safe now", though losing both would stop puts.

**Cause.** The parser keeps the last value of a flag that is repeated. `authority write-off --campus` and `course withdraw --edition` dropped their first values in the same way.

**Fix.** Those three flags are refused if they are given twice. For the rest, such as `--api` and a node's settings, the last value still counts, since scripts append them to override.

**Test.** `TestMistakesGetOneLine`.

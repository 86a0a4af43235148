# Tests that depend on their seed are judged by a rate

## The problem

A change of protocol changes every random draw after it, so each simulated test gets what amounts to a new seed. A review found that about four stories then fail with nothing broken. Changing a seed is forbidden, so each such failure invited another special case in the protocol.

## The choice

A test that is shown to miss on other seeds at 51aabf68 keeps its body and its limits, and begins with `luck.Rated`. It is played on up to 40 seeds, and compared with the recorded rate by Fisher's exact test.

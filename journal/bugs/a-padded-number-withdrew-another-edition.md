# A padded number withdrew another edition

**How it showed.** `course withdraw --edition 010` withdrew edition 8, and exited with 0. `course editions` also exited with 0 if its output could not be written. Found by independent tests of the commands.

**Cause.** The flags' library reads a number with a leading zero as octal. The listing dropped the errors of its writes.

**Fix.** Every whole number on the command line is read as decimal. The listing returns its error.

**Cost.** `0x10` is no longer a number.

**Tests.** `TestANumberWithLeadingZerosIsDecimal` and `TestALecturerLooksAfterACourseAndAStudentFindsIt` in `cmd/driftwood`.

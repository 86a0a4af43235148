# A form that was cut short was published

**How it showed.** A form that ended inside a part's header got 201, with the earlier files only. Found by an independent test of the commands.

**Cause.** Package multipart passes on the body's `io.EOF` there, which is also its word for a closing boundary.

**Fix.** The body's end reads as `io.ErrUnexpectedEOF`.

**Cost.** None.

**Test.** `TestAFormIsWholeOnlyWithItsClosingBoundary` cuts one at every byte.

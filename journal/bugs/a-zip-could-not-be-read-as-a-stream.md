# A zip could not be read as a stream

**How it showed.** A review of the code found that its entries were stored, with their sizes after them. Java's `ZipInputStream` rejects that. It was not tried with Java.

**Cause.** Nothing shows where such an entry ends.

**Fix.** Entries are Deflate's uncompressed blocks.

**Cost.** Five bytes for each file, and five for each block of up to 32 KiB.

**Test.** `TestAZipCanBeReadAsAStream`.

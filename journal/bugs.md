# Bugs, and what found them

| Bug | What found it | Regression test |
|---|---|---|
| link: a replayed hello cost two signature checks each time, since its counter was looked at last | The flood test, on its first run | `TestAFloodCostsFewSignatureChecksAndLetsMembersIn` |
| course: an upload that broke off spun a core for ever, since the chunker retries on `io.ErrUnexpectedEOF` | A test written for another fear, that it would be published cut short | `TestAnUploadThatBreaksOffIsNoFile` |
| course: a request that arrived just as a file's proof ended hashed the whole file again | `synctest`, which found the second proof still running | `TestAProofOutlivesAnImpatientClient` |
| api: gets through `/files/` were missing from the waits and their histogram | A screenshot after a lecture had played | `TestStudentPlaysALecture` |
| `where` called every holder unstable, and gave every size as 0 | Trying the Debian package by hand | `TestWhereTellsTheSizeAndWhichHoldersAreStable` |

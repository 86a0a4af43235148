# Five wrong answers to clients

**Found by** an independent test of the clients and connectors, in plain use. Each script passes now, and so does its control. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| S3 listed a Mac's `Übung/` as empty, and `sync --delete` erased the student's copies. | Reads try both encodings of an accent, and a prefix goes by bytes. | An empty first page for a folder that a read finds is refused, with the cause. | `TestAFolderWhoseAccentsAreSpelledOtherwiseIsNotListedAsEmpty` |
| A presigned link got 404 without `/s3`. | Only version 4's query counted as signed. | Version 2's does too. | `TestASignedRequestNeedsNoPathInItsEndpoint` |
| After `fetch NAME/week -o NAME/week`, the next whole fetch left dropped files, and called one changed. | Receipts go by a copy's top folder, so neither fetch knew the other's files. | A fetch of a folder in its place in a copy adds what it wrote to that copy's receipt. | `TestAFetchOfTheWholeRemovesWhatOneOfAFolderWroteButNotTheReverse` |
| `fetch coding/C#/course/tides` fetched the course `tides`. | Any text before `#/course/` passed for a page's address. | That text must have a scheme, end in a slash, or have none. | `TestALinkToAnEditionsFolderPinsThatEdition` |
| `search SQL course` found nothing. | Every word of up to three bytes was dropped as a filler. | If nothing else is left, the last such word stays. | `TestASearchForgivesHowPeopleType` |

**Faults of the first form,** from an independent test. The folder's fetch also took on the whole's receipt, and so deleted a file that another course in that copy still had, and one that the student had put back. That half was taken out. And S3 took a manifest that was out of reach for an absent folder.

**What stays.** S3 does not serve the listing under the other spelling, since its keys must begin with the prefix. A folder that is called just `#` still reads as a link.

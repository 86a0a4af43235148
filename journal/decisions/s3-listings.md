# An S3 listing seeks each key in the tree

**The problem.** S3 lists whole paths in byte order, from any key on. Manifests are sorted by name, folder by folder, and the two orders differ: `a.txt` goes before `a/b`.

| Option | A page of k keys among n costs (reckoned) |
|---|---|
| Walk and sort for each page | n log n, so a whole listing is quadratic. |
| Keep each edition's sorted keys | n for the first page, with every manifest fetched, and memory for up to ten million paths that any visitor could ask for. |
| **Seek the first key at or after a cursor** | k × depth × log n, and only the manifests on those keys' paths. No state. |

Only the third was built. One function serves prefixes, markers and any delimiter, and a fuzz test compares it with sorting. [Measured figures](../runs/public-and-s3.md).

- **Empty folders are listed,** as keys that end in a slash. Otherwise a tree of a million empty folders would be walked for an empty page.
- **A page ends after two seconds.** Folders are fetched one after another, so a thousand folders of one file would pass the call's deadline.
- **A token names its edition.** A marker of version 1 is a bare key, and cannot.
- **A range by name follows WebDAV's rule.** S3 clients follow no redirect to an edition, so what is left is to refuse, and name the key.
- **No library.** The server side is three calls, and the part that takes care is the order above.

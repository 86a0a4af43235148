# L5: `publish` succeeded on rotten copies

**How it showed.** Three of a file's four copies rotted, or were deleted by a cleaning script. The next edition was published with success, and one crash then lost it.
Found by an independent review of 7103b56.

**Cause.** A part of an earlier edition was skipped if `where` named three holders. A holder answers that from its list of files, and reads nothing.

**Fix.** Every part is put. A holder that has it hashes its copy, and fetches a new one only if that is bad. `where` now only decides whether to wait for repair first, and what counts as `sent`.

**Cost.** Publishing again hands every byte to the user's node, has three holders read it, and writes each key's record again. With `--api` on another machine those bytes cross the network.
No format or protocol changes.

**Test.** `TestPublishingAgainMendsCopiesThatHaveRotted` in `internal/course/publish`.

**The case had a race of its own.** `republish-trusts-rotten-copies` lists a blob's files and then opens them. A holder now deletes its rotten copy in between, and on one seed of three the script crashed before its verdict.
A file that has gone is no sound copy, so a copy of the script was mended thus:

    -    return [n for n, f in files_of(key).items() if hashlib.sha256(open(f, "rb").read()).hexdigest() == key]
    +    return [n for n, f in files_of(key).items() if sh("sha256sum " + f).stdout.startswith(key)]

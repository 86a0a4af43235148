# A listing names only paths whose bytes never change

**The problem.** Four known issues had one cause. A listing by name gave paths such as `NAME/week-1/notes`, and each later request got whatever edition was then the newest.
We had answered it with guesses: rclone and `aws` were known by `User-Agent`, a connection remembered its edition, `aws` was shown dates that went back in time, and rclone by WebDAV was shown a folder that nobody else saw.
An independent test published an edition amid a copy, through a proxy that keeps no connection. Seven of eight clients ended well with files of both (measured, real processes).

| Option | Verdict |
|---|---|
| Remember an edition for a connection | What we had. It misses proxies, `aws` and every library, and fails a mount's reads. |
| Remember it for an address, or by a cookie | A class shares an address, and S3 clients keep no cookies. Not built. |
| Redirect each listed file to its edition | The redirect is chosen when the file is asked for, which is too late. Not built. |
| List `edition-ID/` directly under `NAME/` | An old `rclone sync` would replace its files by that folder, and one with a filter would copy nothing. Both exit 0. Not built. |
| List every edition under `@editions/` | A mirror would download the whole history. Earlier ones can still be listed by ID. Not built. |
| **List one folder under `NAME/@editions/`, and refuse `NAME/`** | Chosen. apt's by-hash paths end the same race. |

With it, none of the eight mixes editions, and the next run of each has the newest (measured, the same test).
[We had declined this](downloads-by-name.md) because it breaks addresses that "were safe". They were not, and each guess that we added instead made a new bug.

**The price.** Mirrors and mounts change their address, gain a level, and download each edition whole. One file by name can come from an unconfirmed edition for rclone, as for curl.
Offline, a program that reads ranges with no validator and no first range from byte 0 needs the edition's folder.

## Smaller choices

- **How the old address fails.** A 428 with the new address in its body was not enough: wget and rclone by HTTP print only the status line. So the reason phrase has it too.
  Go's server cannot be given one. Hijacking the connection would go round the public port's limits and headers, so the connection rewrites that one line. HTTP/2 has no reason phrase, so behind a proxy that speaks it only the body remains.
- **428 before 503.** The old address is refused in an outage too. With 503 rclone retries for minutes, and the public port hides the text.
- **`PROPFIND` of one file by name.** rclone keeps its copy if the size is the same, so to answer is to risk a stale file. To refuse all would break clients that only ask after a file. It follows the rule for ranges: it is answered if that path has never had other bytes.
- **`PROPFIND` of depth 0 on a folder** names no file and is always answered, since file managers ask it of each parent of a mount.
- **A folder's `index.html`.** rclone takes it for the listing, so a program is refused it by name. Browsers, their scripts, and whoever asks for `text/html` get it.
- **A prefix such as `@editions/week-1/`** is the likeliest slip in an upgrade. S3 would list it as empty, and a sync would erase its copy. It gets 404.
- **A course's own `@editions`.** To forbid the name would make published courses invalid. It is shadowed under the name, and whole inside the edition's folder, under a key and at `/v1/files/`.
- **Dates by key stay.** A key has no date, and one that is made from the key lets a client that heeds dates tell two keys apart. It is the same for every client.
- **A link to an edition's folder** pins that edition for `fetch` and the page's search box, as `?edition=` does. The page shows such links, so people will paste them.

## Real clients

Measured once each, at a laptop beside four labs, on a course with two editions. Copies were compared with the source. Each mount was read, and read again after a third edition.
No Windows or macOS client was run, nor DuckDB or AWS's Java SDK.

| Client | At `@editions/` | At the old address |
|---|---|---|
| rclone 1.60 and 1.73: copy, by S3, WebDAV and HTTP | Whole | A sync fails, keeps its copy, and prints the new address |
| rclone 1.60: mount, the same three ways | Follows the edition. An open file keeps its bytes. | I/O error, and the address in its log |
| aws 1.45, s3cmd 2.3, mc, wget, lftp | Whole, but `aws` makes no empty folder | Fails, and prints the new address |
| gio 1.50, cadaver | Lists, and gio reads | Fails, and prints the new address |
| davfs2 1.6 | Follows the edition. A read of an open file fails once its folder has left the listing. | Does not mount, and prints the new address |
| s3fs 1.90 | Follows the edition, with the bucket `NAME-AT-editions` | Does not mount, and does not say why unless asked to log |
| boto3, Python's s3fs 2026.9, fsspec by HTTP, pyarrow 25, Polars 1.44 | Lists, and reads files that have changed | Raises an error that has the new address |
| ffmpeg, mpv, VLC, GStreamer 1.22 | Plays and seeks | The same, by a redirect |

What they taught us:

- **s3fs lists the top of its bucket before it mounts,** even a folder beneath. That request is just that of an old `s3cmd sync`, which must fail. So `NAME/@editions/` is a bucket too. Python's s3fs 0.4, of 2020, also lists parents.
- **A redirect does not mend GStreamer.** We were told that it lacked only that, since it begins with no range. With the redirect it still failed: it sends each seek to the first address. To redirect seeks to the newest edition would join two.
  It keeps cookies while it plays, so the redirect sets one that names the edition. Only a client that sends `Icy-MetaData` gets it or is held by it, so no browser or script is kept on an old edition.
  The first version also held a request with no range, which is how GStreamer seeks to the first byte. But its cookies outlast the play, so [an open player replayed a replaced lecture](../bugs/an-open-player-replayed-the-old-lecture.md).
- **botocore refuses an `@` in a bucket before it sends anything,** so no server can make a full name work as it is printed. Every character that it allows is legal in a title, but for capitals. Hence `-AT-`, which nobody can claim.
- **`mc` takes no endpoint with a path.** A second port would need a setting. S3's signature marks its requests well enough, and they pass the same guard.
- **An ETag that ends in `-1`** stops s3cmd from taking it for an MD5. It used to download every file at each sync, which by accident told two keys apart. Now it compares sizes, like `aws`.
- davfs2 1.6 needed `buf_size 64` to list any folder on our kernel.

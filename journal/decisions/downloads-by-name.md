# Downloads by name that join no two editions

`wget -c`, `curl -C -` and rclone resume with `Range` and no `If-Range`. By name they joined two editions and exited 0, and rclone kept an old file of the same size.
[The first look at it](../bugs/rclone-joins-two-editions.md) gave up, since such a request looks just like a player's seek.

## Ranges

| Option | Verdict |
|---|---|
| Answer with the whole file | wget is expected to skip the bytes that it has, and append the rest. Not tried. |
| 416 | Clients take it for "already complete". Not tried. |
| Redirect every request to the key, and refuse all other ranges | Plain `curl` and most scripts follow no redirect, so every address by name would break. |
| Refuse if this node has served other bytes there | Wrong for a download that began at another node, or before a disk was emptied. |
| **Refuse if any edition had other bytes at that path, and redirect only players** | Chosen. An address that has always led to one file works as it did. |

A player begins with a range from byte 0, and is known by `Sec-Fetch-Dest` or `Icy-MetaData`. Any other client that asks for `bytes=0-` is redirected only if its seeks would be refused.
The target is the same address with `?edition=ID`, and not the key's: a page's pass is for one name, and an ID can lead only to that name's editions.
ffmpeg 5.1 and Chromium seek in a lecture that had been replaced, and Chromium in one that is replaced while it plays. mpv, VLC, Firefox and Safari were not tried.

The price is that DuckDB and its like get 428 for a file that has ever changed, and for any file in a gap. They read by many ranges, so they could join editions too. The refusal gives the key.

Measured on four local nodes that shared two busy cores, for a range of an unchanged file at a node that had not read the course:

| Editions | First | Next two | A range from byte 0, which is not checked |
|---|---|---|---|
| 5 | 32 ms | 5, 5 ms | 3 ms |
| 300 | 66 ms | 9, 12 ms | 3 ms |

## rclone

With no vendor it compares sizes alone, and asks the first address again after a redirect. Only another path can tell it of another file.

| Option | Verdict |
|---|---|
| Refuse to list a folder in which a file has changed and kept its size | One mended typo would end that course's copies for good, and a mount could seek in no changed file. |
| Rename only the files that have changed, or add a folder only from the second edition on | `rclone copy` leaves the old file at the plain path, and exits 0. |
| A folder for the edition, for every client | Breaks the manual's command and every file manager's paths, which were safe. |
| **A folder for the edition, for rclone with no vendor** | Chosen. It is known by its `User-Agent`, and by not asking for ownCloud's checksums. |

That folder made `rclone cat FILE`, `ls` and `md5sum` print nothing, with exit 0: they ask after the file, and then look for it in its folder. To refuse every single file would have ended `copyto` as well,
so the listing that follows on the same connection has the file too. A proxy that opens a connection for each request defeats that.

With the vendor it goes by dates to the second, so each edition is now dated a second or more after the last. That also serves `wget -N` and rclone's HTTP backend: both were tried.
A mount with no flags was tried on real nodes: a file that was open across a new edition read its old bytes after a seek.

The WebDAV library always offered locks, and read no UTF-16. It was used for `PROPFIND` alone, through a pretended file system of 95 lines. The answer is now written directly, in about 140.

**Since then.** The rules for rclone were [replaced by one for all clients](listings.md).

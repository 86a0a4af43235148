# Publish reads everything twice

`publish` compared a file's size and date before and after reading it. It exited 0 with a file that was half old and half new, if that was written through a memory map or had its date put back.
It also lost a file that was moved into a folder which it had already listed.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Compare the inode's change time too | It catches the date that is put back, but not the map: only the first write to a clean page sets any date. It would also fail a publication when a backup tool touches an attribute. |
| Flush each file first, so that the next mapped write sets the date | It relies on Linux, does not hold on tmpfs, and waits for the disk. |
| Take a lease, which fails if anybody has the file open for writing | Linux only, and only for the file's owner. |
| Take a snapshot | It needs privileges, and a file system that has them. |
| **List and read all again before the root is put** | Chosen. It asks nothing of the system. Every first reading ends before any second one begins, so if they agree the whole tree was so at one moment. |

The readings are compared by `maphash` under a random seed, since a second SHA-256 would cost about 0.7 s a GiB (measured, as a fetch that finds its file in place).
The second reading now [waits for the puts](../bugs/publish-missed-a-change-while-it-waited.md). While it overlapped the last of them, and with the files in the cache, its cost was [within the noise](../runs/publish-and-fetch-before-and-after.md).
A course larger than memory is read from its disk twice, which was not measured: reckon 10 s a GB on a hard disk, against 80 s a GB for each copy over 100 Mbit/s.

What it cannot see is a change that is made and undone, dates and all, so that both readings meet the same bytes. Nor can anything tell a file whose writer has paused from a finished one.
The price for users: any change to a file that was already read now fails the command, where it used to publish the older bytes. Files that are left out may change freely.

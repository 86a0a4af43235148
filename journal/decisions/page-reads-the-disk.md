# The page has the node read the lecturer's folder

**The problem.** A browser hides links, names that are not UTF-8 and unreadable folders from a page, and shows nothing above the chosen folder. So the page [published solutions](../bugs/a-browser-hides-a-linked-ignore-file.md) that a linked ignore file listed. No script can see what is hidden.

**The choice.** Where the node runs as the lecturer, the page chooses a folder through it, and it runs `publish`'s own code. The same folder gets the same key either way. The node plans again before it sends, and refuses if the files are no longer those that were shown.
Elsewhere the browser sends the files, after the lecturer has confirmed a list of them all. That list used to be folded, and cut off after 200.

## Who may have the node read files

A request can now read the account's files, which is more than any token gave. The options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| The guard of all changes | It admits the token, from any machine, and root. |
| The kernel's word on the account, the page's origin, and no proxy's headers | We began with this. But `ssh -L`, `socat` or a silent proxy of that account looks just like its browser, and its client can forge any header. An honest user of a tunnel would also be shown another machine's folders. |
| A secret that only a command can put into the browser | Lecturers who use the page have no terminal. |
| The system's own folder dialog, opened by the node | It takes a program or cgo for each system, and a service may have no display. |
| **The same checks, on a loopback port that the system chooses** | Chosen. A tunnel or proxy leads to one port, so its client learns the address and cannot reach it. The page then falls back by itself. |

That port hangs up on other accounts as they connect. It answers only an origin that has asked the API for it, and the API compares that origin with its own socket and not with `Host`: another login can serve a page at 127.0.0.2 on the same port.

**What it does not stop.** Whoever can open any loopback connection as that account passes, as through its SOCKS proxy. Such a program can mostly read the files anyway, but a sandboxed one could not.

**Cost.** One listener, from the first visit to *Teach*. The page's policy lets it call any port of 127.0.0.1. A dropped folder has no path, so it opens the picker.

## A wrong guess

We took "as the command does" to mean that a linked ignore file is heeded. The command refused it, with "path escapes from parent". It now follows the link. Nothing of that file is published, and whoever can plant the link could write the lines as well. A link that leads nowhere stops the publication.

**Tests.** `ui/disk_test.go` and `TestOnlyTheNodesOwnAccountAndPageReadItsDisk`. Firefox, Safari, macOS and Windows were not tried.

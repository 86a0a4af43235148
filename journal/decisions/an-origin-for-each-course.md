# An allowed course runs at a name under localhost

**Problem.** In a sandbox with no origin, an independent check found that 12 of 15 ordinary things failed in a course's page, with no word to the reader.

| Option (reckoned) | Against |
|---|---|
| A looser sandbox | No flag gives it storage, workers or a PDF viewer. |
| A port for each course | Cookies ignore ports, so courses would share theirs, and could read or flood the node's. Another login could take the port, and with it the course's storage. A tunnel carries one port. |
| An address in 127/8 for each | macOS has only one. |
| **`REF.STAMP.localhost`, on the API's port** | Not every browser resolves it, and it means nothing on another machine. |

**Choice.** The name, and the looser sandbox wherever that cannot work. The node's page tries the name when consent is given. The ref is in the name, so the node keeps no table, and the course lies at `/`, as bundlers expect.
The public port has the sandbox only. Origins there would need a wildcard name and certificate, on a domain that shares no cookies with the university's.

[Consent](consent-to-scripts.md) stays a cookie at the node's own address. A second cookie at the course's could not be taken back from there, so each page that a window opens makes two redirects, there and back.
A service worker would skip those, and is refused. Our first policy had `form-action 'self'`, which Chromium also applies to redirects, so it now names the node's address too.

An allowed page may load from `https:` sites. It could already tell them anything by navigating, and many pages take a library from one.

**The outside case** `page-features-blocked.sh` needs two changes, in a copy:

    +    b.go(sys.argv[1] + '/#/course/c/index.html'); b.js('document.querySelector(".consent input").click()')
         b.go(sys.argv[1] + '/files/c/')
    -            '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1', ...
    +            '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE *.localhost', ...

With both, all six of its checks pass. With the consent alone its browser resolves no name, so it gets the sandbox, and `localStorage` and the embedded PDF still fail.

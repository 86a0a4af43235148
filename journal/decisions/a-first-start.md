# A first start with no terminal

**Problem.** With no arguments the program printed its usage and exited, so to join meant pasting 95 characters into a shell. An independent trial by users found that.

## When the page opens

| Option | Verdict |
|---|---|
| `driftwood node` serves it whenever the credential is missing | A lab whose disk failed to mount would look alive, and anybody at its desk could join it to another network. v0.3.1's manual says that it fails. |
| Any start with no arguments | A bare `driftwood` in a script, or on a server, would hang. |
| **`driftwood open`, and no arguments where there is a desktop and no terminal** | Chosen. Windows and macOS give a double click a terminal, so there no arguments always mean the page. |

A credential that is damaged is never replaced. The reason is written to a file and shown in the browser, since there may be no terminal to print it.

## Whose link it is

A link carries a public token, which pins a network and names a server. Anybody can make one. So the page shows the two things that a student can check, the server's host and the host that will ask for the password.
It shows no name of the network's own choosing, but for the campus. Another site can fill the link in, and nothing is called until a button is pressed. The page has the API's guard, so other accounts and other sites cannot join.

## Keeping itself running

The first process installs the user's service, and leaves once that answers. Where that fails, as with no systemd or no administrator, it registers the node to start at login, and runs it itself. Nothing restarts that after a crash.
A supervisor of our own would have been one mechanism for all systems, and a second one beside `service install`. It was not built.
A program in the user's own folders is copied first, because people empty their downloads. Root, and a node with folders of its own, get no service.

The page and the node take one port in turn. The page's server keeps no connection open, or the browser would go on asking it after the node has started.

## What was run

`gateway/ui/welcome_test.go` runs the program as an ordinary account with no terminal, with Chromium and a real provider. `systemctl` and `xdg-open` are scripts there, and the test starts the command that the unit or the autostart entry names.
No real systemd, desktop, Windows or Mac has run any of it. There is no installer, and a double click on a newer download does not upgrade a node that is running.

# The page on 10 files and on 100,000

Measured once with `BenchmarkThePage`: Chromium and four real nodes on three cores, on loopback, with all files in one folder. They have a hundred contents between them, so the puts count for little. In milliseconds.

| Files | Preview | Publish | Editions | Go back | Describe | Withdraw one | Share | Withdraw all | Search, with its pause | Open | Click | Filter |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | 280 | 121 | 45 | 57 | 67 | 59 | 89 | 57 | 156 | 71 | 52 | 7 |
| 10,000 | 3,294 | 6,649 | 44 | 54 | 56 | 63 | 50 | 51 | 136 | 262 | 87 | 12 |
| 100,000 | 23,392 | 74,646 | 32 | 42 | 44 | 42 | 35 | 82 | 132 | 521 | 93 | 24 |

Nothing grows faster than its work. What the first runs showed:

- **One form with 100,000 files failed** in the browser, where 10,000 had worked. The page now sends 500 at a time, and the node joins the folders. A second try goes on from the last that was stored.
- **Asking a file's size holds the page still** for 0.3 ms. The preview of 10,000 took 5.9 s with sizes and 2.7 s without, so it shows none above 1,000 files. The upload then pays that time, in pieces.
- A click used to resolve the name again, and blank the page for 400 ms. It now keeps to the edition that was opened, and says if another has come.
- The student's story found that the start page showed a withdrawn course for as long as it stayed open: it took the node's quick answer, and never asked for the checked one.
- axe-core found one serious fault, a list with the role of a log in the network's view. The screenshots showed "Editions 1 to 4" for a row that left out the withdrawn 2.

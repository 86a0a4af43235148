# Settings and text were misread in silence

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `1,5GB` was 15 GB, `500.000` was 500 bytes, and a limit of `10Mb` eight times that | The library drops commas and ignores case, and TOML's floats were printed back as text | Refused. `1,500MB` can mean either, so nothing is guessed. | `TestWhatCouldBeMisreadIsRefused` |
| A node started on an empty disk | `data = "disk"` followed the current folder. `"$HOME/x"`, `"D:\node"` and a variable that ended in CR were all taken for new folders. | A path starts at the file's folder, and is refused if only the current folder has it, or the fix would itself have started nodes on empty disks. The CR is dropped, and the others are refused. | `TestAPathInTheFileDoesNotFollowTheCurrentFolder` |
| A token with a CR gave "no node answers". A credential with a byte order mark was unreadable. | Bytes were taken for text | `host/textfile`, for all such files | `TestFilesAreReadAsWindowsSavesThem`, `TestVariablesMayHaveWindowsLineEnds` |
| A page in Windows-1252 was garbled | Every text type had `charset=utf-8`, which overrules the page | The label follows from the bytes | `TestTextIsLabelledOnlyWithTheCharsetThatItHas` |
| fsspec's glob found nothing | It joins `./name` to the folder as it is | Bare links, with the colon escaped | `TestAListingsLinksAreBareNames` |

To label nothing would have been simpler, but would leave the commonest text, UTF-8 that declares nothing, to each client's guess.
A `HEAD` and a later range get no label: it would cost a part each, and a tool that lists 20,000 CSV files by `HEAD` would download them all.
The first bare links escaped `=` too. A trial with fsspec itself showed that `year=*/*.csv` then found nothing.

# The switches that are off by default

**The problem.** A switch that is off should say beside it what it gains, why it is off, when to turn it on, and which entry has the decision.
A reading of every flag of the five programs and of the tests found nine comments that said "No journal entry covers it", and four that lacked one of the four points. This entry covers the former, and lists the rest.

No switch chooses between two protocols, or hides a speed-up. Each is a fact about the machine, a risk that its user must accept, or another form of output.

| Switch | It gains | It is off because | Decided in |
|---|---|---|---|
| `--always-on`, `--open-hours` | A lab machine stores at once, and closes cleanly from its first night. | Most machines are laptops, and only the operator knows a lab's hours. | [Placement](placement.md), [labs that close](labs-that-close.md) |
| `--upload-limit`, `--download-limit` | Room on a slow or shared link | Transfers already yield, and a limit slows repair. | [Transport](transport.md), [hogs](hogs.md) |
| `--on-battery`, `--on-metered` | The node's copies and cache stay in use. | They spend a user's battery or allowance on others. | [The node's shell](node-shell.md) |
| `--private` | Other readers do not learn what is read here. | See below. | Here |
| `--public` and its options | Phones can read. | Whoever reaches the port can read too. | [The public port](public-port.md) |
| `invite --store`, `--publisher`; `issue --reader` and the like | Rights, or their absence | A token may be passed on, while `issue` is mostly for lab machines. | [Rogues](rogues.md) |
| `--they-are-gone`, `--no-disk-was-restored`, `--standing`, `--not-restored`, `--erase-parts`, `--replace` | The command acts. | Each can do harm that cannot be undone. | The entry that each comment names |
| `publish --hidden`, `--allow-empty`, `--dry-run`, `--unlisted`; `fetch --keep-removed` | Other files are published, listed or kept. | The default is what protects secrets and readers' copies. | [Publishing](publish-leaves-out.md), [the catalogue](catalogue.md), [fetching](fetch-keeps-receipts.md) |
| `course withdraw --all` | It ends the whole course. | A forgotten `--edition` must not do that. | Here |
| `course editions --withdrawn`, `takedown --all-editions` | What was withdrawn can be found and erased. | It is not to be listed, and an unseen edition may have anybody's file. | [Withdrawn editions](withdrawn-and-displaced.md) |
| `--json`; `ls -r`, `--sums` | Output for scripts; a whole tree | People read the plain form, and a tree costs a fetch for each folder. | Here |
| The node's two hidden flags | `dev` can kill nodes from its page, and leaves none behind. | A service has no such page, and no standard input. | Here |
| `driftwood-capacity --calm`; the stories' `-tell` | One event's cost by itself; a trace | Runs should compare with the usual one; a trace is long. | Here |

None of these gains was measured by itself, unless the entry that is named says so.

## Why `--private` is off

| Option | For | Against |
|---|---|---|
| Private by default | Classmates cannot tell what a laptop has read. | Private nodes [cannot serve each other](homes.md), so a hall is only as fast as its lab machines' links. On a campus with no lab machine, every reader would cross the uplink. No course's scripts would run. |
| **Sharing by default (chosen)** | A blob crosses once, with or without lab machines. | A member of the campus that knows a key can be sent to a laptop that has read it. |

The material is mostly what a whole class is told to read, and holders see who asks in either case. The students' guide says so where a student joins. The two defaults were not timed against each other.

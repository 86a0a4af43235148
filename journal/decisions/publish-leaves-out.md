# What publish leaves out

`publish` sent `.env` and `.git` with the rest, and only said so. Nothing can be unpublished, so that was a leak under default settings. There was no way to exclude a file,
and a Mac's `Icon\r` failed the whole command. A folder whose disk was not mounted replaced a course by nothing.

Now one pass makes a plan: what goes, what is left out and why, and which names will not travel. `--dry-run` prints it, the check for an empty edition reads it, and publishing carries it out.
Before, two walks each had their own copy of the rules.

## The library for patterns

A pattern that silently matches nothing is a leak, so the file must mean what people expect of a `.gitignore`.

| Option | Verdict |
|---|---|
| go-git v5.19's `gitignore` | The first choice, dropped on reading it. A pattern there also matches all beneath a folder that it matches, so `*.log` and then `!a/` lets `a/c.log` in, where Git does not. It also brings several modules. |
| moby's `patternmatcher` | Not tried. It has Docker's rules, under which `*.key` matches only at the top. |
| doublestar, with some twenty lines for `!`, anchors and a trailing slash | Chosen at first. It agreed with Git on 19 ignore files, but [not on random ones](../bugs/an-ignore-line-matched-less-than-in-git.md). |
| **A matcher of our own** | Chosen. A seeded test compares it with Git itself. |

It differs from Git only where Git would publish what the author meant to keep: `./answers` and an indented line match, accents match however they are encoded, and `week-1\answers`,
an open `[` and a line that is not UTF-8 are errors. A `!` line lets a hidden file in only if it names it, or starts its name with a dot. Otherwise the common `*`, `!*/`, `!*.pdf` would open `.git`.

`.gitignore` itself is not read: lecturers keep videos and built PDFs out of Git, and those are what they publish.

A name that no manifest may have still fails the command, now with up to twenty named at once. To leave it out would be exit 0 with a lecture missing.

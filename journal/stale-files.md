# Files that are not what their folder says

**The problem.** An [exported folder](exported-folders.md) remembers one version, and two stories on real peers showed that to be too little. Ann copied a file of Monday's export over Tuesday's, and the import undid
Ben's figure, unmarked. And she imported a folder, deleted a line that it had added, and imported a copy from before: the line came back. The first also happens with one folder, when a program that has a file open saves it over a new export.

| Option | Why not |
|---|---|
| Put the version in each file, as a comment or invisible characters | The files would no longer be the documents' texts, and would be served with it |
| Extended attributes, or the inode | Copying drops the first, and keeps the second, which saving changes |
| Refuse a file that is older than its export, by its time | `cp` and mail give it a new one |
| Always merge from the nearest known version | A deliberate change back is then dropped in silence |
| Look for the same bytes in the folders of earlier exports, and merge from there unasked | It was built. It saved one question, but kept paths in the home and trusted files' times. |
| Record exports in the dossier | Readers cannot sign, and colleagues need not know who exports |
| Adopt every deleted insertion that spells the same | Words that she typed, deleted and then wrote in the file would be lost |
| **Record exports and imports in the home; use a fact where there is one, and otherwise ask** | Chosen |

Each changed file is compared with the texts that the home has exported and imported (`provenance.rs`).

| What is found | What is done |
|---|---|
| It has every change that leads to a later export or import, and changes nothing where that deleted words | It is merged from that. If that export's new words have since been deleted or excluded, it is refused as below. |
| It reads as an earlier export does in more places than as its own, and is nearer to it | It is refused by name: `--keep-later` or `--undo-later` |
| No such export is known, but it takes back the document's latest edits, and restores deleted words, does so in two places, or lacks anyone's latest passage of a shared document | The same. The export may have been a colleague's. |
| It adds words that were added in that place and deleted | They stay deleted if this home imported them, and are written if its user typed them. If they are a colleague's, it is refused likewise. |

A file that is merged from another version keeps that version in the folder's record, and is signed as planned on it, so later changes to it collide with Ben's as they should.

**Wrong guesses.** Distance alone calls every rewrite of a grown document stale, since the shorter old text is nearer to anything; so a place must read exactly as it did. Merging from whichever imported text is nearest
makes two copies undo each other; so that text must lie on the way to the file. Taking back one's own import looks just like an old file, and is common; so going back to a text that the user has herself changed in a file raises no doubt by itself.

**A crash** between signing and recording would make imported words pass for typed ones. So the record counts an import before it begins, and while one is unfinished, the user's own deleted words are asked about too.

## What cannot be known

Let a file come from an export that this laptop never made, and differ from the folder's version only by lacking the last passage written, or by other words where the last ones were. Then the home, the folder and the file are byte for byte
what they would be had the user deleted or changed that passage herself. A program must treat both alike.

At first both were taken as her edit, for fear of asking about every edit of the latest words. That was the wrong choice: a second check saw it drop the "not" of "was not sold", unmarked.
A needless question costs one more command, and a missing one loses work. So both are now refused by name, but for these:

| Not asked | Why |
|---|---|
| She wrote the words in this folder since its export | They are not in the exported version, and taking them back is ordinary drafting |
| Nobody else was ever let into the dossier | No colleague can have exported it |
| The file has other words in the very place of the latest one or two | That is what a correction looks like, and an older file has them there only by chance. If it does, its words win. |
| The file replaces the whole text | The older file would be an export of an empty document |
| She changes back what her own import replaced or deleted | It is the common change of mind. A colleague's file from before that import passes for it. |

Sparing all words that she wrote herself was rejected: whoever types "not", exports, and copies in a colleague's file loses it just the same.

Two more gaps showed on the way. Typing that carries on where it stopped is one run, so a passage may be only a run's end. And a restored first line was missed, having no character before it.

**Those cases are now said, and are a limit.** Recording exports in the dossier would not cure them: it would say that an older text went out, and still not whether this file is that one.
A file's time would, but only for copies that keep it. So whenever a file in a shared dossier takes back the last edits before its export and is not refused, `import` names their authors and quotes them.

**Signs and spaces were not weighed at all,** so an older file took out a colleague's comma unasked. Weighing them together with letters would let a stop that is matched by chance hide an edit of words, so they are a second pass.
Of 48 random edits of one sign or space, that refused 45. The other three had doubled a space, and the comparison took the older twin for the one that had gone; twins now go together.

**The trade-off.** In each of 200 documents of eight lines, one random edit was made before the export and another in the file: a word added, changed or cut, or a line added or cut.

| | Before | After |
|---|---|---|
| Refused, of 50 files that began before the first edit | 22 | 48 |
| Refused, of 150 honest files | 0 | 0 |

The other two deleted the whole line that held the first edit, as their user meant to. People return to their latest words more often than chance does, so they will be asked more often than this.

**How often the other rules ask needlessly.** These counts, like those above, were taken before [passages were paired](pairing-passages.md). Of 900 random honest round trips by one person, with typing between them, three were refused. In each the file deleted the one passage that had been typed since the export before, just as that export's file would.
Of 877 by two people who edited their own paragraphs apart, none was refused. None of either kind was marked or read wrongly.

**Tests.** `stale_files.rs`.

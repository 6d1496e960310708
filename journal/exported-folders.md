# Exported folders

**The problem.** Ann exported a folder, changed one word and imported it. Each file was compared with the present text, so all that Ben had written
since looked like her deletion, in every document, and nothing was marked.

| Option | Why not |
|---|---|
| Refuse if the dossier has changed | In a busy dossier it always has. |
| Keep the exported text in the folder, and merge three texts | A hidden second copy of every document leaks what the user deleted. And the edits would claim to have seen Ben's, so no collision would be marked. |
| Remember only the version | A second import repeats the first one's insertions. |
| Move the version forward after each import | The files lack Ben's edits, so the next import deletes them. |
| Remember the version and the import's last edit | That edit follows all that Ann typed in the editor meanwhile, which the files lack too. |
| Record imports in the dossier | Two copies of one folder, edited apart, would undo each other. |
| Rewrite the files with the merged text | An import would change files that the user may have open. |
| **Remember the version, and each file's characters as stretches of it and of later insertions** | Chosen |

Characters never leave a document's order, so a change to the file has an exact place even in a sentence that has since been deleted. The edits are signed as
planned on the exported version, so the usual marks follow.

**What that alone gets wrong.** A second import's edit beside the first one's would be marked, since the first is outside the version. Adding the first to the version would hide a
real collision with what Ann typed in the editor before it. So the recorder is given those stretches of the log by themselves (`Recorder::planned_with`).

**A record can be stale:** a copy of the folder, a read-only one, a crash after the import. So a change that the document already has, in the same gap, is adopted and not made again, even if a colleague has since changed it.
Random edits by two people showed what the first attempt missed: hunks that touch are signed as one insertion, and others may write in the same gap. Matching such changes by
comparing texts was rejected, because a line inserted before a line break and one inserted after it spell the same and are different characters.

**Two insertions in one gap** would be ordered by id. An import sees both, so it places its own: words that end a line go first, and a new line goes last.

**An export** writes and syncs every file under a hidden name before it renames any. While it renames, the record has no version, so a folder that a crash left half old is refused
and not merged wrongly. A hash of each file lets an import pass over those that are untouched, such as the file of a document that has since been renamed or deleted.

**Cost.** Changing 2,000 lines of a file of 40,000 took 2 s in a development build, and added 230 kB to the record, about 115 bytes for each change. The next export clears that.

**One character** was at first never adopted beside others' writing, since a keystroke could be the same by chance. Of 120 random stories, each importing a folder and then a stale copy
of it three times, one doubled a space in that way. It is now adopted if it is all that its author wrote in the gap.

**Tests.** `folders.rs`.

## A second check

| What it found | The cure |
|---|---|
| The record named every file, and held a plain hash of each. Someone who deleted a privileged file, or blanked a figure, and handed the folder over, gave away the name and a test for guesses at the figure. | Paths and bytes are hashed under a key from the founding's salt. The dossier's id would not do, since the record has it. |
| A file that was saved with Windows line endings put a carriage return into every line, as that user's edit | A file takes its basis's endings, if those are all alike |
| After a `move` the name means a new dossier, so the folder passed for a stranger's and undid colleagues' work | It is refused. Its characters have no place in the copy, so it cannot be merged. |
| With a line's last word changed and a line added below, the old stop was matched with the new line's. A colleague's sentence after it landed in the new line. | `cut_at_line_end` in `diff.rs` |
| Words that a file added within text that had since been excluded were hung past that text, on whichever side their ids gave. The record then did not spell the file, and the next import changed what its user had not: in 12 of 50 random stories with an exclusion. | `Base::anchor_at` stops at the basis's own next character. None of 70 then failed. Saving a file with a byte order mark has it compared again, which is a cheap check of the record. |
| A killed export left hidden copies of the texts | Drafts have a name of their own, and the next export deletes them |
| Nothing was said of a file that had been deleted or renamed, or of an earlier import that had been excluded. An excluded document was called deleted. | Each is now said |

[An old file in a newer export, and a stale copy of a folder](stale-files.md), cannot be told from an honest edit by the folder's record alone, so the home keeps one too.

## Not cured

Two copies of a folder that are imported on laptops which are apart are two people typing the same, so new lines and documents come twice. [They are marked](bugs/folder_imported_apart_comes_twice.md), and stay until someone chooses: `wrong/folder_imported_apart_comes_twice`.

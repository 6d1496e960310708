# Wordings that are sound

**Problem.** After [tangles](tangles.md), a choice that followed an import, a restored version or restored work could still drop, double or garble a line with no mark. Four random tests were expected to fail.
In 2,400 stories of `work_at_random/wandering`, 24 went wrong. The test now drops each step that a failure does not need, which left stories of a few steps, and those had a few causes between them.

| Cause | Cure |
|---|---|
| An import rewrote a line in place with whichever had moved there, so two clauses shared a head, and two sorts ran lines together. Items that end in "; and" were taken for wrapped prose, and lent each other their words. | Such a line is dropped and the other added, each with its head: `lines/displacing.rs` |
| A side was filled out with a deletion but not with what replaced it, and with nothing after a colleague's first disputed change | A change is taken whole or not at all, sentence by sentence: `tangles/filling.rs` |
| An undo typed a word again, so a colleague's deletion of it took only the original | The copy is claimed with the original: `lines/retyping.rs` |
| A version was restored by comparing letters, which kept strays, and its cards outlived their lines | It keeps the characters that both versions show, and settles the marks if the version had none |
| A card offered a line that had gone on elsewhere, or removed its last copy | Each wording is held to the notes of that line's moves, and is withheld if it breaks them: `collision/lineage.rs` |
| An older file moved a line that its own author had since changed, moved or deleted | That is noted as a move, and marked |
| A line that is typed key by key at the start of another takes that one's head. This was the clause that the editor's random drafting lost. | The head's strand counts as dropped, and a line that a choice writes in is not left over |
| A choice typed a first line around its stray word, and two such choices interleaved | It types the whole line |

## Figures

Wrong stories, on the same seeds from 0, after each batch of cures. A build took minutes, so the cures were not measured one by one.

| After | Files, of 1,200 | Drafting, of 600 | Anything, of 600 |
|---|---|---|---|
| Nothing | 3 | 6 | 15 |
| The first three rows | 0 | 1 | 9 |
| Lineage, and a restoring that settles | 0 | 0 | 9, some of them the judge's |
| Restoring by characters, and [the judge's two changes](changed-tests.md#changed-after-f5c52a4c) | | | 5 |
| Older files | | 0 | 1 |
| **All, on seeds from 100,000, which were run once** | **1 of 1,800** | **2 of 900** | **7 of 900** |

Marks hardly changed. The stories that pass had 563, 371 and 273 cards before, and 582, 384 and 307 after, when 23 more of them passed.
The 302 sessions of random prose have 190 marks, 18 of them needless, as before. The editing trace `json-crdt-patch` has none. `friendsforever` has 28 in 21,362 characters, replayed without saying that its
two authors watched each other. Neither trace was counted on an earlier build.

## What failed

- **Completing a side along every tie.** A claim was tied to any text that its author had typed lately, even the first draft. Each side was then completed through the importer's whole log, they all agreed, and the mark was dropped:
  11 files in 1,200 went wrong, where none had. Only a deletion and what was written for it complete a side, and a completed side never agrees.
- **Merging a deletion and its insertion into one step.** How keystrokes are cut into rows, and logs into branches, depends on arrival, so two replicas offered different wordings. They are now a pair of edits.
- **Merging an older file into the present text first.** Not built: the folder's record of a file must spell that file, or its next import would undo the merge.
- **Auditing the text after a choice by likeness.** Not built: clauses of one contract are alike.

## Showing text again

It was not built, and two people who restore one version still get it twice, marked. The plan gave each deletion a turn. A better edit would name the deletions that it takes back, and a character would show if each counted
deletion of it had been taken back by a counted edit. Deletions and keystrokes then stay as they are, and doing it twice is doing it once. It would need no claim, since a deletion that it has not seen still holds.
The cost is that `Stretch::reading`, `Strand::shows`, the records of dropped lines and the notes of moves all take a deletion to be for good.

## Still wrong

[A later search](unfit-wordings.md) cured most of these, and has the present rate.

Of the ten fresh failures, four follow a removal, three an older file, one the first line, and two are plain imports. So the list is not closed, and no part of the guessing could be deleted.

| Genre and seed | What happens |
|---|---|
| Anything 100613 | A file that moves a clause types it again, so that stays when its author is excluded |
| Anything 100475, 100545, 100898 | A colleague builds on a move that is then excluded. Notes that do not count are no part of a lineage. |
| Anything 100071, 100349, 100869 | An older file's edits follow their author's later ones in the log, so no version stands for the file |
| Drafting 100621 | A first line that is pushed down while a colleague drops another is taken for left over, and its card offers to delete it |
| Drafting 100572, files 100471 | A card offers only to remove a line. Not traced. |

## Printing a busy document

`cat` surveyed its document afresh each time, and described 200 cards to quote ten. That survey is now kept and brought up to date, and a warning asks for a `brief` list.

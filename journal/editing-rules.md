# Rules for every edit

## The problem

Independent tests found some twenty keys and pastes that shifted a row's cells, restarted numbers, or ran a footnote into a clause. Each command guarded its own cases, and CodeMirror's keys were guarded by a list.

## The options

| Option | Verdict |
|---|---|
| Mend each command | The next key would be missed, as Ctrl+Shift+Backspace was. |
| Leave it to the peer, which already hands a list's start on | The history then takes that for a colleague's edit, which is how an undo gave 17, 17, 18. |
| Store which list an item is in | A change of format, and old documents would have none. |
| **Filter every transaction** (`web/src/editor/rules.ts`) | Chosen. What a rule adds is part of the edit, and is undone with it. It reads the lists twice for each edit of lines, and not for other keys. |

Only the last was built.

## What the random check found

`web/tests/keys.test.ts` plays keys, pastes and drags on a contract whose letters are all different, with no browser. It found these in the first draft:

| Seed | What went wrong |
|---|---|
| 52 | Undoing a move lost the next item's "carry on" |
| 71, 439 | Enter over whole lines gave the next footnote or row their style |
| 101 | A clause that was pasted between two parts of a list took over the rest of it |
| 551, 1,490 | Pastes over a row's end, or over two cells, took a cell away |
| 384 to 19,671 | Six drags and pastes doubled or lost a list's start |

Refusing every undo around a colleague's words also refused one around a bracketed note, which reads the same anywhere and is now let through.

# Formatting

Documents were Markdown. Ctrl+B left `****` behind, tables were raw pipes, and nothing could tell a star that meant bold from a star in
[pasted evidence](unaltered-evidence.md). Formatting is now an edit of its own, and the text is only text. [The format](../docs/FORMAT.md#formatting) has the rules.

## The edit

It sets one attribute over a range, as in Peritext. These are the places where we had to choose.

| Question | Options | Chosen, and why |
|---|---|---|
| Which of two formats wins? | A counter that the author states; a chain of `replaces` | The chain, as for settings. Anyone could state the largest counter, and their formatting would be permanent. The price is a link to whoever formatted last. |
| Which attributes are there? | Any string; a small number | Sixteen. With strings, 100,000 formats give each of a million characters 100,000 values. |
| Where is a paragraph's style? | On the newline that ends it, as in Quill; on the one before it | Before it, with the root for the first. The last line of a text has no newline, and adding one would change what `cat` prints. |
| How far does bold grow? | To the next character, as in Peritext; only over the last character's descendants | The descendants. At the end of a document there is no next character, so Peritext's rule would make bold all that a colleague had added there while offline. |
| What is a footnote? | A value on a placeholder; a paragraph that a placeholder refers to | A paragraph. Of two people's changes to one value, one is lost. Text merges, is searched, and is shown when it is excluded. |
| What is a table? | A newline for each cell; one for each row, with tabs | Rows. Any subset of the edits is still a table, and `cat` prints what a spreadsheet reads. A cell cannot hold two paragraphs. |
| What is a picture? | A placeholder; the style of a paragraph | A style, which names an exhibit. The paragraph is its caption, so `cat` prints no stray character. |
| When is it worked out? | As each format arrives; when it is read | When it is read, in one sweep. A format of low rank would otherwise walk every stretch under it, which is quadratic in a flood. |

Nothing new is in a snapshot: the index of formats is rebuilt with the verdicts, as that of settings is.

## The editor: CodeMirror, not ProseMirror

We decided this by reading, and did not build both. ProseMirror has real tables and lists. But it puts the whole document in the page, so its first
text and its keystrokes cost more as the document grows. It also needs a translation between its tree and our characters in both directions, under colleagues' edits,
and every guarantee about lost text, input methods and crossing would have had to be won again on top of that. CodeMirror holds exactly the characters
that the peer holds, and draws only the screen. What it cost:

- **Tables.** A row is one line with boxes in it. CodeMirror found the wrong cell for a click on an empty one, or beside one that wrapped, so `pointing.ts` does that.
- **Undo.** CodeMirror's history maps an effect's positions as if they were in the text before the undo. Formatting that an undo brings back is in the text after it.
  Ours is a hundred lines, and can also be kept while another document is open.
- A screen reader hears emphasis, but not that a line is a heading or a row.

**The editor guesses and the peer corrects.** New text takes the formatting of the character before it, so typing in bold signs no format. Hidden characters can make that
guess wrong. The peer therefore follows each change with the truth about the slots that changed, worked out on a copy, off the dossier's thread. The other way was for the peer to
compare what the editor wants with what is there, which would put the sweep between a keystroke and its save.

## Speed

`make bench-editor`, the test "a formatted megabyte": 988,000 characters in a dossier of two million operations, with frames unpaced. Three runs of an optimized build
without link-time optimization, on a shared machine of 32 cores at a load average of 19 to 45, which moved between rows. In milliseconds; misses are in bold.

| | Target | No formatting | A pleading, with 15,250 formats | A flood of 100,000 |
|---|---|---|---|---|
| First text, median of 5 | 500 | 267, 232, 272 | 417, 453, 356 | **1,644, 1,430, 1,503** |
| First text, worst of 5 | 500 | 329, 243, 327 | **593, 576**, 372 | **1,839, 1,911, 1,900** |
| Keystroke to paint, median, beyond an empty text box's 12.7, 9.2 and 11.6 | 4 | 2.8, **4.7**, 1.8 | 1.8, **8.1**, 3.5 | **6.1, 10.1, 10.1** |
| The same at p95, beyond 19.8, 10.4 and 18.6 | 4 | 3.8, **8.7**, −0.6 | 2.2, **17.8**, 4.0 | **6.6, 15.4, 13.5** |

The second run's text box was timed in the quietest minute. An earlier run, at a load of 64, took 755 ms to first text with the pleading. Its profile showed the formatting being
built twice and the screen drawn twice, which are mended, and typing now lengthens a run without rebuilding its chunk. Most of a flood's cost is the peer's sweep and 10 MB of JSON.
None of this has been measured on a quiet machine.

## In and out

The clipboard and Markdown come in as HTML. Word files did too, through Mammoth, until [that lost words](bugs/word_import_changes_words.md). The page's policy forbids the browser's own parser, and we kept it so. htmlparser2 makes no elements, so there is nothing to sanitise.

- **Which files are Markdown?** Only `.md` and `.markdown`, only in the editor's *Import*, and a box turns that off. The command line's `import` changes no byte, as before.
- **Mammoth numbers every list from 1.** Paragraph 17 of a pleading became paragraph 1 after each heading. We now work out Word's label for each paragraph and pass it through as text. A label that our lists can show becomes a list; any other stays as characters.
- **Markdown's stars do not work everywhere**, such as beside a space or inside other emphasis. The export uses `<strong>` and the like there. A thousand random documents of awkward characters come back unchanged.

## Wrong guesses

- Typing over a selection was left to the browser, which tried to keep its look with inline styles. The page's policy refused them, and the random test noticed.
- A link was made while its dialog was still open. Chromium left the cursor where we put it, and Firefox put it back before the link. Playwright cannot yet drive
  an ordinary Firefox without a patch, so that was one run by hand, without input methods, pasting from outside or downloads.
- An edit that only formats can shrink to nothing while it is in flight. Dropping it from the queue, as is done with an empty change of text, would take the peer's answer for that of the next edit.

## Known limits

- Formatting is compared [with other formatting](bugs/rival_formats_are_unmarked.md), and with text only [where it strikes, numbers or is left behind by a move](bugs/striking_merges_unmarked.md). A comparison of versions lists its changes in words, without their authors. Words that a choice of wording has to type again take the formatting of the character before it.
- A row is one sentence, so two people who change different cells of it while apart are shown a collision.
- Two people who add a column and a row at once get a row that is one cell short, which is [marked](bugs/figure_under_the_wrong_heading.md).
- `move` signs each span afresh, so a long link that an attacker has cut into many pieces costs its length for each.

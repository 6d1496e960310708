# Breaking suggestions and search

Someone who wrote none of it used suggestions, Word files, clauses, the first page and search on real peers, in Chromium and on the command line, and looked at each screen. It was a short trial on small dossiers, with no faults and no load.

## Fixed

| What | Why, and the fix |
|---|---|
| A change that was rejected, and made again by the other side in the next draft, did not come in | A returned file was compared with every suggestion that there had ever been. One that was answered before the export no longer counts. |
| Suggestions that touch came back from an **unchanged** file as new ones, whose words could then be accepted twice | A file has no ends of changes. Its reader joins one author's, and parts a replacement that touches another author's change into its two halves. Runs of up to six are now compared as one change. With up to four suggestions crowded on a few words, it happened in 15 of 24 documents, and now in none. |
| A clause that an accepted suggestion reworded whole lost its references | The new words inherited emphases and links, but not the anchor. They now do, within one line. |

## Still wrong

| What | Why |
|---|---|
| A suggestion comes back as a new one if the other side deletes some of its words | What is left is no longer our text. |
| A letter that JSON or XML escapes is not found, and a tracked insertion in an exhibit is quoted as plain text | The first are read as plain text, and a quotation can show only striking |
| After a move, a waiting suggestion "came from a file" | The move gives its author's name in the field that imports use |

The test of references failed every time: it expected (a) where a clause's level reads (i).

## What held

- **No suggestion passed for text** in `cat`, `export`, the exports as plain text and Markdown, the clipboard, print and its header, search, a bundle, a restored version or a moved dossier. The dialog for evidence was read, but no such file was checked.
- Two who accepted one apart got it once, with no mark. When its author was excluded it stayed, and his waiting one went. Restoring his work published neither. Of overlapping suggestions, one was left as outdated.
- A file that came back after its suggestions had been accepted added nothing. Undo did not touch an acceptance.
- Search showed no excluded text or exhibit, nor a destroyed one. It read UTF-16 with and without its mark, Latin-1, Japanese, CSV, HTML and encoded mail, and named the RTF, tar, gzip and broken PDF that it could not read.
- The first page's counts were right after a suggestion, an exclusion and a move.
- Tags, `</style>` and a terminal's escapes stayed text in suggestions, the header, clauses, files' names and results.
- Clauses, the dialog for references, the header and breaks are drawn properly, in History too. Paper has the header, the numbers and the breaks, and pandoc reads the tracked changes.

## Rough edges

Enter at the very start of a header makes it an ordinary line. Typing over a whole document that has a header types into the header. A suggested clause has no label until it is accepted. A plain export's notice lists every lost label, and fills a quarter of the window.

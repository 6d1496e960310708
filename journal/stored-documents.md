# Stored documents after format 6

**The problem.** The handling of lines was rewritten, and what 0.1.0 stored must read as it did. The only stored homes were of format 3, with one plain line each.

**The check.** Three peers of 0.1.0 edited eight documents at random, through the editor's socket: words, lines, styles, moves, imports, choices and removals. One home was then
stopped or killed, and opened by the new program.

| Histories | Documents | Text, formatting, digest, members, comments, excluded work | Marks |
|---|---|---|---|
| Edited apart | 1,248 | All alike, at the end and at an earlier version | 6 documents lost one, 23 gained one, and in 11 a wording differed |
| Edited in turn | 800 | All alike | None gained |
| Edited apart, and settled by 0.1.0 | 960 | All alike | 18 gained one |

Those that were read were of these kinds. The gained ones are [the new disputes over numbers](lines.md): a start that is doubled, or a plain line that breaks a list. The lost ones were on a line that a
colleague's numbering had missed, at the end of a list or before an item that states its own number. `lines/numbers.rs` marks only a line after which the count begins again.
So an old split within a list's last item was no longer marked. That mark has since been brought back, and these counts were not taken again. A snapshot by 0.1.0, of 36,000 operations, read alike too.

**What is kept.** `tests/format-5` has three homes, a hub and a bundle, with the old program's answers, and `last_release.rs` compares them. Homes of format 4 are still tested only by renaming a newer one's marker.

# Moving a clause stranded the comment on its short footnote

**Found by** an independent test of the editor.

**How it showed.** Alt+Up took a clause past another, and the editor put their footnotes in order. A comment on a note as short as "At 12." then said that its text was gone.

**Cause.** The note went where the clause had been, and took over that line's newline. A paste of under eight characters with no newline was taken for keystrokes, so no move was noted.

**Fix.** A paste that goes where the same save has moved a line from is compared with the cut lines, however short it is.

**A wrong turn.** At first any paste that began a line was. A tester's import deleted the line "400" and changed another line's 300 to 400, and that was taken for a move
(`wrong/import_takes_a_changed_figure_for_a_moved_line`).

**Test.** The story `wrong/moving_a_clause_strands_the_comment_on_its_footnote`, which failed before.

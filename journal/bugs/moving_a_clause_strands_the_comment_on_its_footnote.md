# Moving a clause stranded the comment on its short footnote

**Found by** an independent test of the editor.

**How it showed.** Alt+Up took a clause past another, and the editor put their footnotes in order. A comment on a note as short as "At 12." then said that its text was gone.

**Cause.** The note went where the clause had been, and took over that line's newline. A paste of under eight characters with no newline was taken for keystrokes, so no move was noted.

**Fix.** In a save that cuts or pastes lines, a paste that begins a line is compared with the cut lines, however short it is.

**Cost.** A short line that one save deletes here and writes again there, as an import may, is taken for moved.

**Test.** The story `wrong/moving_a_clause_strands_the_comment_on_its_footnote`, which failed before.

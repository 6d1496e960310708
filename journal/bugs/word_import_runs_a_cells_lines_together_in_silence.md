# A Word import ran a cell's lines together in silence

**How it showed.** "Rent Fees Tax" stood beside "£100 £300".

**Who found it.** An independent test of the editor.

**Cause.** A lost line's end was reported only between two bare digits.

**Fix.** It is reported between figures with any signs, and wherever two cells of a row have several lines. That holds for pastes too.

**Cost.** A cell still holds one line.

**Test.** The story `wrong/word_import_runs_a_cells_lines_together_in_silence`, and `word-layout-conversion.test.ts`.

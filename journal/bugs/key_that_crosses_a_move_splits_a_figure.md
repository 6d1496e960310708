# A key that crossed a move split a figure

**Found by** an independent test of the clients.

**How it showed.** A colleague's 0 had reached the mover's peer and not her page. The cap was left as "£25.", the rest of the figure ended another clause, and nothing was marked.

**Cause.** Her page fitted the move around the new key, which stayed at the cut. His cursor follows only a cut that has it inside.

**Fix.** When a waiting edit cuts some words and pastes the same, a colleague's change within them is made in the paste (`text/moves.ts`). The cut is then whole, and his cursor follows. This does not cover a key that is [still between the laptops](key_between_the_laptops_parts_a_cursor_from_its_clause.md), a new line, or a cut and a paste that are two edits.

**Cost.** None.

**Test.** The story of this name, and in `queue.test.ts` every place of a key in every move of four lines.

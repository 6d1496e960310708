# A deleted line handed its neighbour's style to a colleague's line

**How it showed.** A tester of the editor found it. Ann and Ben each deleted a clause with the line's end after it, and "Signed today." became clause 2. A deleted line that came back by the choice of a colleague's wording had become part of a footnote, or lost its number or its row.

**Cause.** A paragraph's style is on the line feed before it. Such a deletion kept that line feed and gave it the next paragraph's style, which was wrong as soon as a colleague changed either paragraph.

**Fix.** If either has a style, the editor deletes the line feed before the lines instead, and restyles nothing (`editor/whole-lines.ts`). The text is the same.

**Cost.** The first line of a document has no line feed before it, and is deleted as it was. So are lines that `tideline edit` deletes. Two neighbouring deletions that take the same line feed leave an empty line.

**Test.** "each delete a clause with its ending", in `web/tests/misplaced.test.ts`, which failed before the fix.

**A tester's attack.** The four first cases pass. But a sentence that a colleague adds to the deleted line now joins the line above, and lost the mark that it had. A later fix marks that for clauses and footnotes, but not for a plain paragraph above a list.

**A tester's attack.** A tester deleted a plain paragraph with its ending in the editor, while a colleague numbered it and the two above. That did not hold, since neither line had a style yet: the closing line became clause 3, unmarked.

# An import passed footnotes, numbers and rows to other lines

**How it showed.** A document was exported, given one more paragraph, and imported. That paragraph became footnote 1, and the footnote became body text.
Clauses lost their numbers in the same way, and a sentence that was moved lost its footnote and its striking. Nothing said so.

**Who found it.** A tester of the clients.

**Cause.** A paragraph's style is on the line break before it, but lines are compared with the break after them, and an import signed no formats.

**Fix.** An import works out the formatting that the new text should have, in `carried_formats.rs`, and signs what differs. A line has the style of the old line that most of it
comes from. A new line is plain, unless it is within a list or a quotation, or has tabs and adjoins a table. A sentence that occurs once in both texts keeps its formatting wherever it goes.
New words take that of all the words they replace, or of both their neighbours, and so are no longer struck for merely following struck words.

**Cost.** An import into a formatted document may sign a format for each change, and those can be rivals of a colleague's. A plain text cannot say everything: a sentence that is both moved
and reworded is new text with no formatting, and a line that is added at either end of a list is no item.

**Tests.** `each_line_keeps_its_own_style` and the two after it in the API's `content/documents/tests.rs`.

**A tester's attack.** The seven first cases pass. It did not hold for two people: if each imports a file without one of two neighbouring clauses, the closing line becomes a clause, unmarked. Of four other pairs of imports, one merged rightly and three were marked.

# Clauses, references and pages

**Problem.** A contract's 4.2 was fixed text, and so was "subject to clause 4.2". Paper had no page numbers.

## Where "reads 4.2" is kept

| Option | Why not, or why |
|---|---|
| A setting of the document | A contract and its schedule often differ, and a pasted clause would change its label |
| An attribute of the root | The first line's head changes, and only its style is handed on |
| **In each item's style, as `number 1.`** | Chosen. A new line copies its neighbour's style already, so merging needed only to read past the stop. |

Two who work apart can leave one level in two forms. That shows, and one choice in the menu mends the whole level. Other patterns, such as Article IV, [stay text](word-shows.md).

## References

A stored number would need someone to sign a correction after every merge, and would be wrong until they did. So a reference is a sign, like a footnote's, and its number is worked out where it is shown.

It leads to an anchor on the clause's words, and not on its head, because every way of moving text carries the attributes of words. If several lines have those words, the first is meant: "the one with most of them"
would pick a new clause that was typed inside the old one's range. A paste or a drag drops the anchor while any of its words stay behind. An anchor is a hash of the words, so two who first refer to a clause apart choose the same.

Word gets a bookmark and a `REF` field. A file that has such fields is read twice, since only then is it known whether each bookmark is in a clause that counts on here.

## Pages

A header is the first line, with a style. It therefore merges, is searched, takes suggestions and is excluded as any text is. A break is a line too, and ends no list.

## Checks

Of 300 random contracts, all come back from a Word file with the same labels, references, header and breaks. Thirty went through LibreOffice, which works out labels and fields for itself.
It printed every label and reference as the editor shows them, except that it writes 1(b) as 1.(b), and all thirty came back unchanged from its own saving. Word itself was not at hand.

# What Word shows, and the labels that a list here cannot

## The problem

Public Word files kept their words and numbers, but made-up contracts did not keep the rest:

| In Word | What came in | Cause |
|---|---|---|
| A list, to which an item was then added at the top | 1. 1. 2. | Every first item was stored with a start of 1 |
| A numbered paragraph in a text box | Clause 2 as 3 | One count for all of the file |
| A clause's second paragraph | A bullet, or a paragraph at the margin | Converters write it as a bullet whose sign is a space; Word, by a margin alone |
| Sub-clauses a., b. | Text at the margin | No style could set a paragraph in |
| Underlining or bold from a style | Plain words | Styles were read only for striking and hiding |
| A link or a cross-reference as a field | Part of an address, or fixed text, in silence | One pattern read the instruction up to its first space |

## Labels: the options

1. **Store each item's pattern and numerals**, so that a., 4.2 and Article IV go on counting. That is what a user of Word expects. But a pattern belongs to a list, and
   lists are stored nowhere: each new item would have to copy it, and two people who change it apart would leave a list in two patterns. Every export, the clipboard and
   each merge of lines would have to learn it. Built since [for 4.2 alone](clauses-and-pages.md).
2. **Show a. as (a).** It counts, but "clause 2.a" in the text then names nothing. Refused.
3. **Keep the label as text, set the paragraph in, and say that it no longer counts.** Chosen. It takes one value, `indent N`, which the second paragraph needs anyway.

An indented paragraph is a plain one with an indent, and no new kind, so whatever treats prose alike still does. It ends only the lists beneath it.

The importer had its own copy of the rule of counting, which is how it came to fix numbers that needed no fixing. Now one `Counter` serves the screen and the importer.
The first idea, to drop every start of 1 that counting gives, is wrong for a sub-list after a gap: an item that says nothing there ends the outer list too, and the
next clause would have to be fixed instead. Such an item says `+`, or keeps its 1.

Stored documents keep their fixed starts, since nothing tells one from *Restart the numbering*. When a line is restyled into the list above such an item, the start is
handed up or dropped in the same edit (`format/starts.ts`).

## Styles

Bold, italics, striking, capitals and hiding are toggles: the styles of the run, the paragraph and the table cell each switch them over, and within one chain the nearest
style decides. A heading's weight and a link's line are not taken from styles, because they are drawn anyway and would outlive a change of style.

Numerals that are words are spelt only in English, and a series of signs only as far as its end. Beyond that the number is in digits, and the user is told.

## Exports

Comments may be private, so they have a choice of their own in the menu. A dialog at each export was the alternative, and would be one more question to click through.
A footnote whose reference was deleted is left out and quoted in the notice. Deleting it with its reference would lose it between a cut and a paste.

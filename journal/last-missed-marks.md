# The last marks that were missed

Six ways remained in which text or a style could be wrong with no mark, and with nobody having made a choice. Two had no recorded case, so each began with finding one.

## An edit at a sentence's end

It had been predicted, and 64 histories on real peers had not shown it. The fix that was tried made the survey doubt every witness outside a sentence, and was taken out for its cost.

The case needs a page that lags. A peer examines the sentences around a keystroke as *it* has them. If Dee's new sentence has reached Cy's peer and not his page, it stands between his keystroke and the disputed one, so he signs no mark there.
Once hers is deleted or excluded, his keystroke is next to the dispute and has seen both sides. The same follows from a keystroke within the disputed sentence, since an author who lacked any change there signed nothing.

| Option | Outcome |
|---|---|
| Only a change within a sentence is its witness | It costs every survey, and brings back marks in stored text: whoever cuts a settled sentence in two with a full stop is the only witness of its second half |
| A lagging author signs the marks that anyone would | They would name sides that he has not seen, and stay if those were excluded |
| **He signs a doubt, and looks past the text that he lacks** | Chosen. A doubt is judged by what its author saw. No survey costs more, nothing stored reads differently, and a page that is up to date does nothing new. |

`lagging::a_disputed_figure_stays_marked_wherever_both_type` types at every position, beside three additions that are each kept, deleted or excluded. He looks past 128 stretches of text at most, which is up to 8,000 characters, since an import of an old file can lack any amount and its save must stay brief.

## Stray words late in a document

The search climbed the tree of characters, on one budget for the document, and called whatever it could not afford sound. To mark those instead would have left marks that no choice could end.
But two characters hang from rival insertions just if none of the characters between them is above both, and the order already finds the shallowest in a range. So the answer now takes some twenty lookups,
and there is no budget. The search for repeated lines had its own copy of the climb, with its own budget, and uses the same. `text::rivals_are_those_that_a_climb_up_the_tree_finds` holds it to the climb.

## Formats on many forks

Only four branches of an author's log were compared, and they were chosen by their numbers, which follow the order of arrival. So a rival could be missed, and laptops could differ on that.
An author's formats are now strung into chains in which each had seen the next, and the top of every chain is compared. That is fewer comparisons for an honest log, which is one chain. Beyond 64 chains at one character
the rest are passed over: no record can name more forks than that, so their mark could never be settled, and an editor who can make them can as well override the format openly.

## A style that crosses an edit of lines

An edit that added or dropped a line named the foremost style in `replaces`, seen or not, so that it would prevail. But `replaces` also says that its author had seen that style. It now names only what the page had, as any format does,
and the two are rivals, just as if their authors had been apart.

## Three edits of whole lines

| Story | Now |
|---|---|
| A blank line is added below the first, and two people drop the first | Each made another head the lead, and the later one serves. The blank line's mark now covers a lead that a concurrent one displaced. |
| A line is added above one that a colleague joins upwards and rewrites | While the joined words showed, they were marked. Once none does, the new line's style is in dispute with that of the line above. |

The search of 144,000 triples that found these has not been repeated.

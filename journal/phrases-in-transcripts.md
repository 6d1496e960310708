# Phrases in transcripts

Search gave one result for each paragraph of an exhibit, and a file with no blank line is one paragraph: three calls from one person were "1 result". A phrase was missed wherever a line's or a page's number came between its words.

| Option | Result |
|---|---|
| Take the numbers out when the file is read | A figure that is taken for a line's number vanishes from the quotation, and cannot be found |
| Let any number stand between two words | "pay pounds" finds "pay 400 pounds" |
| **Search twice, once with the furniture blanked** | Chosen. Places are the same in both readings, so the quotation is always as written, and a wrong guess can only add a result. |

A number is furniture if it counts on with a neighbour's. A head or foot is a row at a page's end that recurs there but for its figures. Documents get the same for the numbers of lines. 

A PDF is searched a third time with its footnotes blanked too. Those are the rows from the first of a run of marks, each of which also follows a word higher on the page. The rest of a note that has run over from the page before has no mark, and still ends a phrase.

# Some Word and Markdown files changed a word or a number, and no place was given

**How it showed.** With files that were made by hand.

- In Word, a white or tiny "not", or a name under a black marker, came in as plain words.
- A label in capitals, (A), became (a). A clause whose end was a tracked deletion lost its number if a table or nothing followed.
- Of two versions of some words, the one that Word does not show was read.
- Headings with fewer cells than their rows, or merged in the old way, were not reported. Nor was the raising of the o in 45°.
- In Markdown, a 4 in square brackets and then (a) was taken for a link, and lost its (a). The title of a link and the words after a fence were dropped.

**Cause.** Each was a case that the readers did not know.

**Fix.** Word's colours and sizes are judged as those of a paste are. The label, the number and the version are now those that Word shows. The rest are reported.

**Cost.** More notices, as for white words on a shape, or a Markdown link to another file.

**Test.** Those that begin "Word" and "Markdown", in `web/tests/doubtful-conversion.test.ts`, which failed before the fix.

**Attack.** An engineer who had not written it tried four more Markdown links and fences, and found only that a single word after a fence is taken for its language, as is usual. The changes to Word's reader were read, but not attacked with files.

# A comment's own time, and its old words

**The problem.** A time travelled only beside a signature, and a run of edits keeps only its last. So a colleague dated a question at its author's next edit, which could be after the answer.
And a comment whose words were typed over said only "The text is gone".

| For the time | |
|---|---|
| Keep each comment's signature, as a revocation's is kept | 66 bytes or more and a verification for each. Stored blocks lack them, so a receiver could not insist, and a relay could strip them. |
| **Put the time in the edit** | Chosen: five bytes, signed, and the same everywhere. It decides nothing. A move carries it along. |

Earlier comments have none, and are shown with "or earlier" where the time is a later edit's.

| For the words | |
|---|---|
| Move the comment to whatever replaced them | That is a guess at where the new words end |
| Sign a quotation with the comment | It helps no earlier comment, and anyone could quote words that never stood there |
| **Read the hidden characters** | Chosen: as they were just before either end was deleted, and never those that are excluded. It costs one pass over the deletions, and only if some comment has lost its words. |

**Tests.** The story `wrong/comment_takes_the_time_of_a_later_edit`, and `comments.test.ts`.

## The same words on every laptop

"Just before either end was deleted" was first read off the order of arrival, so laptops quoted different words. So did the count of characters that were read, which took in excluded text that only some hold,
and so did the end of a row of keystrokes, which a colleague's pack could cut.

| The moment is | Outcome |
|---|---|
| The comment's own past | It has only its two ends, and so lacks most changes between them |
| All that does not follow the deletion | The same everywhere, but it takes in what was typed apart: "4500", where the deleter had "400" |
| All that the deleter's records name | She records only the sentence that she changes, so a figure in the next one is quoted as it was before a colleague corrected it |
| **Her records in the sentences that she changed, and whatever does not follow her elsewhere** | Chosen. Of deletions that did not see each other, the one earliest in its log is taken. |

The tests are `check/comments.rs`, of which one delivers random forked histories in three orders.

A search of the other views for handles and branches that decide anything found four more, which are mended too: which formats were compared on a forked log, which of a forked author's items a cut list kept,
which doubtful moves were listed, and how far the search for stray words got. The log, the list of name changes and *What changed* are in order of arrival on purpose.

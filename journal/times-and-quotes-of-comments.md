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

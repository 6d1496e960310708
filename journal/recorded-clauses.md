# Sentences end where a clause is recorded to

A collision is judged a sentence at a time, and the end of a sentence was guessed from its letters. A clause with no full stop, or with a footnote's sign after it, ran into the next. Two people's changes to different clauses then shared a card,
and each wording took back the other's. The random drafting never met this, since its documents had no styles and no footnotes.

## What was chosen

A newline ends a sentence if the line before it or after it has a paragraph style, other than a quotation or an indent (`collision/clauses.rs`). Only between ordinary paragraphs is that still guessed. Cuts are parted likewise when a move is noted.
A paste has no styles yet at that moment, so it is taken line by line if clauses were cut.

| Option | Outcome |
|---|---|
| Every newline ends a sentence in a document that has any style | Not built. Prose that was wrapped by hand would lose its marks as soon as anyone added a heading. |
| Read the styles afresh for each sentence | Not built. That is a sweep of all the document's styles for each keystroke. The sweep is kept beside the formats, and replaced when a style changes. |
| Part a move from any sentence that holds its stray letters | It garbled drafting 400069 and files 402529, which had been right. A move now keeps its own card only beside a line whose dispute is about words alone. |

## Counts

The new layout has numbered clauses, of which half have no full stop, half end in a footnote's sign, and a third begin with a small letter. These are the seeds from 400,000, some of which were traced while fixing:
`FIRST_SEED=400000 SEEDS=10 SURVEY=1 cargo test --workspace --lib numbered`.

| Numbered clauses | Stories | Wrong before | Wrong after | Cards before | Cards after |
|---|---|---|---|---|---|
| Edited and moved apart | 1,000 | 19 | 0 | 964 | 344 |
| Imported apart | 1,000 | 26 | 1 | 1,082 | 545 |
| Drafting | 500 | 14 | 1 | 557 | 338 |
| Anything | 500 | 15 | 11 | 367 | 231 |

Cards are counted in the stories that pass, so those that have gone were needless. The last row's judge [is stricter](changed-tests.md#with-recorded-clauses) after than before. Nine of its eleven are words that "came back" before any choice; the two that were traced came with a version that had been restored on purpose.

Seeds from 500,000 were played only once the fix was final, with `SEEDS=3` and without the stories of anything. Of 900, 23 went wrong before, and none after, but one has a mark that cannot be cleared. Cards fell from 861 to 435.
The time to list them was not measured.

## Still wrong

**The class is not ended.** `still_wrong`, in `work_at_random/wandering.rs`, pins each story that is known to go wrong, with its kind of fault. No wording is rehearsed on a copy before it is offered.
A tangle's wording is still one person's whole version, so it can take back a change of the mover's, which the card then shows.

The stories of the engine have fixed keys, ids and times, and came out alike on each run. Those that are played through the editor have real laptops, whose keys are random. In CI they stop before any choice.

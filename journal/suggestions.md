# Suggestions

**Problem.** A lawyer's changes went live at once, so no review before publication was possible. A suggestion must never pass for agreed text, must stand once if two people accept it apart,
and must outlast its author's exclusion once it is accepted.

## Options

| Design | Two accept apart | Why not, or why |
|---|---|---|
| Hidden characters, and an edit that [takes back their deletion](sound-wordings.md#showing-text-again) | Once | A character shows only if its insertion counts, so accepted words would go with their suggester. A revocation that cut between the insertion and its deletion would publish them. |
| Hidden characters, and an edit that counts as their insertion | Once | Formats, lines, excluded work and the search for collisions all take a character's operation to be whoever put it in the text. Each would have to tell suggested characters apart, and one that forgot would leak them. They would also stay behind when their clause moved, and a new line's head would be chosen before anyone knew its neighbours. |
| A record, accepted by ordinary typing | Twice, marked | Safe, and short of what was asked |
| The same, and a peer that deletes the second copy | Once, later | Peers would sign unasked, and the exclusion of the first copy would leave none |
| **The same, and a second copy is hidden** | Once | Chosen |

Only the last was built, so the others have no numbers. It makes "never part of the text" true by construction: no reader of text changed. Accepting goes through `plan_rewrite`, so lines, formats, marks and exclusion
need nothing new. It does not end the known issues of a version that is restored twice, or a choice that is made twice. Those have no shared record by which two copies could be known for one.

## Which copy shows

To hide all but the lowest would lose work: Ben accepts, deletes "not" from his copy, and then gets Ann's with "not" in it, unmarked. Three ways to tell that a copy has been worked on:

- **From its characters.** Whether anything hangs from a copy depends on excluded children, which replicas do not share, and asking again at each keystroke costs as much as there are copies.
- **By counting edits as they arrive.** An edit can arrive before the answer that makes its target a copy.
- **By a record,** which was chosen. Each author signs one before first touching a copy. Which copies are spare then follows from a few indexed operations, and each arrival can change at most three.

Copies are ranked by their authors' keys, and not by id. Two who accept the same twenty suggestions are then left with one person's twenty, whose neighbours are in the right order.

## Marks that were needless

Three people each accept the same suggestions on eight clauses, in their own order. The text was right in all 200 stories from the start, but:

| After | Stories with a mark |
|---|---|
| Each acceptor is read as having typed the copy that shows | 120 |
| Words in place of others get no note of a move, and two deletions for one wording are no loss | 7 |
| The hidden heads of a spare first line are passed over | 0 |

The first attempt left a spare copy's characters with no insertion at all, and `written_lines.rs` panicked, since it takes each cell's first change for that. They are now inserted and deleted by one edit.

## In the editor

Suggested words are widgets, outside CodeMirror's document, so the queue of edits, the exports and the clipboard cannot meet them. The cursor inside them is the browser's own, between two widgets. An input method needs real text, and gets a box.
What that costs: suggested words cannot be selected, and only their author can change them.

Each wording is signed whole, after a pause of 300 ms or every two seconds. One operation for each key would have put every keystroke among the operations that are read again at each load.

## Typing among 2,000

`bench.ts`, unpaced, one run of 295 keys on a debug build and a busy machine, so only the comparison means much. In milliseconds, median and 95th percentile:

| | With none | Among 2,000 |
|---|---|---|
| Key to paint | 31, 60 | 23, 40 |
| Sent to durable | 25, 58 | 21, 50 |

Accepting all 2,000 took 2.0 s.

# Collisions

## The problem

Offline, Ann changes "400 pounds" to 500 and Ben to 900. Both then read "500900 pounds", marked saved. The merge did all that it
promises, and the sentence is one that nobody wrote. We found it by trying the editor as a new user would; no test had asked.

The merge stays. What is wanted is a mark that is the same on every peer, each side's wording, and one step to choose.

## Knowing that two edits were concurrent

| Option | Why not, or why |
|---|---|
| Ask the graph whether either is in the other's past | An edit links only permissions, its `prev` and the characters that it refers to. Nearly all edits look concurrent. |
| Notice at the moment of merging | Depends on the order of arrival, and a newcomer never merges |
| A "replace" operation | Backspacing and then typing is a replacement too, and the editor cannot know that beforehand |
| **Two counted deletions of one character** | Nobody deletes what they see is gone. It needs nothing new in the format. |

The rest is working out what each person typed in place of that text. Consecutive deletions in a log are a *burst*, and the typing
straight after it, or failing that straight before, is its wording if it is at the same place. "The same place" is read from the
anchor and not from where the text ended up, since the rival's text is often in between.

One rule then decides whether anything is shown: **a collision is open while the text reads as none of its sides wrote it.** So
two people deleting the same word is none, nor is deleting a word that a colleague replaced. Deleting the sentence around it is one.

## Choosing

These were compared on paper, by playing out two people who choose before they have synced.

| A choice is | Both choose 500 | One chooses 500, one 900 | Besides |
|---|---|---|---|
| Deleting the other side's text | "500" | **Nothing is left, and nobody is told** | Cannot say "leave it" |
| Deleting all, and typing the wording afresh | **"500500"**, marked | Marked | The words change their author |
| A setting that hides the losers | "500" | One wins unseen | Changes what the text is, for the model, snapshots and old versions |
| **The first, with an operation that names the sides** | "500" | Nothing is left, and it is marked with both wordings | A seventh kind of edit |

`Settle` changes no text. It is treated as a deletion of the sides that it names, so two concurrent choices overlap just as two
deletions do, and the same code finds out whether they agree. Where a wording needs text that the rival deleted, the stretch is
typed afresh. Two people doing that at once get it twice; that is marked, with one wording, and the next choice only deletes.

## Wrong turns

| We thought | But | Now |
|---|---|---|
| A side's text is the subtree under its first character | At the end of a document that is all that anyone writes later, and nested subtrees are quadratic | Each character belongs to at most one typing, decided in one pass |
| A choice can be one `Settle` for each side, and then its deletion | The chooser's next edit joined that burst. A test that collided twice at one place offered "700900". | One `Settle` comes last, and ends the burst |
| Two copies of a home make two deletions | With the same `prev` they can be one operation, and the log forks after it | Each branch of a fork is taken to repeat the deletion before it |
| A run of backspaces is a unit | Where a run ends depends on the order of arrival | Runs are for speed only. A test sends each history to a newcomer, cut up anew. |

## Cost

Nothing is kept between calls, so nothing can go stale, and a peer whose user is not looking pays nothing. It runs on a copy of the
dossier, and no save waits for it. `tideline-lab bench collisions --seed 1`, one run on a shared machine at a load average of 70:

| History | 20,000 steps by each of two | 80,000 |
|---|---|---|
| Every other character replaced | 174 ms | 765 ms |
| The whole text replaced again and again | 91 | 443 |
| Each replacement overlapping the last | 95 | 484 |
| Each collision inside the last | 196 | 951 |

The standard two million keystrokes take 36 ms, but 640 ms if no two are adjacent (`--run 1`). Sorting every edit, and not only the
deletions, had made those 45 and 830. `status` pays this with the digest, and the editor at most once a second while the text
changes. An index that is kept up to date would make that free, and is the next step if it shows in a profile.

## Restoring

Restoring an excluded replacement had the same flaw in another place: its insertion and its deletion were two passages, and
restoring one garbled the sentence. They are now one. A restoration repeats its author's deletions even where the text is gone
already, so restoring over a colleague's later wording is a collision, and so is a restoration by two people at once.

Dismissing a passage is recorded in the home, and not signed. An operation would have to link the excluded edits, and then every
peer would be obliged to fetch and keep whatever junk one person had dismissed.

## What it misses

- Changes to different letters of one word. The editor and `import` [rewrite a figure whole](trying-the-editor.md), but `edit`
  does just what it is told, so there 400 made 500 by one and 405 by another is 505.
- Two people who each put it right by hand, in opposite ways, and so delete both wordings.
- Edits that were still waiting in the browser, as when the peer was stopped. They are moved past the colleague's and signed as if
  they had seen it. The page tells its own user, and nobody else is told.
- What a side had seen is inferred. If Ann's previous edit, days before, deleted the word next door, Ben's wording is offered with
  that word back in it. A choice always does exactly what it shows.

# Trying the editor

## The problem

Names, trustees, collisions and restoring had each been tested by their authors, on the paths that they had in mind. So someone who
had written none of it used it as a newcomer would: in Chromium on real peers, and on the command line with the README in hand.
The method was to print what the screen said, and read it, before writing any assertion.

## What broke

| We tried | And saw | Now |
|---|---|---|
| Ben begins to vote Ann out, and she presses *Contest* | Cat's only offered step was to confirm **Ben's** removal. *Vote out* wrote a new charter, and left "too few trustees are still members". | Cat is offered *Side with Ben*, and `vote-out` votes for his charter |
| The same, by a thief whose stolen key is being replaced | The same: the guided step helped the thief | The same, with the new key's fingerprint |
| Ann removes both other trustees | Each was offered only a contest, which loses | Either can finish the other's vote |
| Delete "400", write elsewhere, come back and type 500 | "500900", with no mark | A collision |
| Change the 4, while a colleague changes, adds or drops a 0 | 509, 9000 or 4, with no mark | A collision |
| Type into the middle of a collision | "As Ann had it", over words that she never wrote | "…with changes by Mal" |
| Paste an override of direction before "009" | The page read 900 | It is drawn as a dot |
| The second trustee types the same `replace-key` by name | An error, since the name had moved to the new key | It votes |
| Replace a key with a wrong one, and remove that | The next trustee's step was to make the wrong key a trustee | It is not offered, and carries a warning |
| Two of five trustees begin the same vote at once | The third was asked for two votes | For one |
| A junior demotes a senior | The editor offered no contest | It does |
| An editor runs out of room | The page said only "stuck" | A banner says whom to ask |
| `import` a folder with `DEED.MD` or a `.txt` | A false error, or silence | It is read, or reported |
| Open *Sync* with the peer stopped | "Your work is saved here" | It is not said |

## A vote that its subject answers

Pending charters were listed only if a *member* backed them, to keep out a removed admin's junk. But a contest removes the very
trustee who began the vote, and contesting is the first thing that its subject is offered. Every test had kept the subject asleep.

| Option | Why not, or why |
|---|---|
| List every charter that a removed trustee has voted for | He could put any charter in front of the others |
| Have the second trustee revoke afresh, leaving out the contest | The first is removed meanwhile, and has to vote again |
| **List only his motion against the person who removed him** | The rule counts his vote already, so one more finishes it |

The charter must only leave out that person or replace their key. `vote-out` picks it unasked only if no edit would be excluded,
since the removed trustee chose what his revocation keeps. Otherwise it is a separate, previewed choice.

## Figures

The editor no longer does this: [a later design](collisions.md) marks any sentence that nobody saw.

A collision is found from two deletions of one character, and edits to different digits share none.

| Option | Why not, or why |
|---|---|
| Mark any figure with digits by two authors | It would mark every correction of a colleague's figure |
| Link each edit to the last change nearby | A change of format, and of what each edit costs |
| Widen the edit in the peer | `edit` must do as it is told, and a page that reconnects recognises its edits by their steps |
| **The editor and `import` replace the whole figure** | The text is the same, and the existing search finds it |

The price is that the whole figure becomes its last changer's, and a comment on just that figure loses its highlight, as it does
when a word is typed over. A figure is rewritten once, and not again while its writer keeps typing in it.

A gap that is filled later needed other evidence, because its author may have seen the rival's text by then. Two insertions have the
same anchor only if neither had seen the other, so only such pairs count.

## What held

The same correction by both; undo, find and replace, pasting over everything, and backspacing across a colleague's change; two
people restoring one passage at once; two windows removing one person; two trustees replacing one key at once; five trustees with
one asleep; a home put back from a backup under an open page; an editor's attempts at naming; `verify` of an old, a cut and an
ambiguous file; Windows-1252; and the README's commands as written.

## What remains

- Two people who move the same paragraph get it twice, unmarked. So do changes to different letters of a word, and making a
  figure bold while a colleague replaces it. A gap filled later is missed if the two deletions began at different places.
- Documents whose names look alike are not flagged, and an override of direction still works in a name, a comment or an export.
- `edit`, unlike the editor, does not rewrite a figure whole.
- A notice stays until it is dismissed, even once the removal that it tells of has been undone.
- *Compare* opens at nine tenths of the history, which can fall between a deletion and its replacement.
- A dossier whose sole trustee has lost their key is told that too few trustees are members, and not what to do about it.

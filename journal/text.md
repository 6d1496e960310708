# The text: characters that can be excluded and brought back

## The problem

A revocation can exclude an edit that others have since typed inside, and a contest can bring it back. Both must be quick, and neither
may move any other character. And the author may be hostile: they can fork, and choose any anchor and any shape.

## The options

Only the last was built. The others fail on their face, so there are no figures for them here, beyond [the rivals'](rivals.md).

| Option | Why not |
|---|---|
| A library: yrs, Loro or Automerge | Their ids are an author and a counter, so a fork makes two characters with one name. We measured it: two diverge and one stops syncing. None can hide an applied operation and show it again. |
| Positions, transformed along the graph, as in Eg-walker | A position means something only in the text that its author saw. That text depends on verdicts, so an exclusion would move later edits, or each would need the rule applied to its own past. |
| Rebuilding from the counted operations after each revocation | Honest text that hangs from excluded text has nowhere to go. And replaying takes 0.4–3 s, against a budget of 50 ms. |
| **A Fugue tree of all characters, counted or not** | A character's place depends on its ancestors and siblings alone, so a verdict flips only whether it is shown. |

Fugue rather than RGA, since two people who type backwards at one spot do not interleave either. Siblings sort by the hash of their
operation. An author can grind that to come first among concurrent insertions, which gains them nothing that typing there would not.

## The tree is not stored

Walking a real tree costs its depth, and an attacker can make that two million. Instead the characters lie in reading order in one counted
B-tree, and each knows how many left and right edges are above it. A subtree ends at the next character that is no deeper on one side, and
the B-tree keeps the least depth under each node, so that takes logarithmic time in any shape. Only anchors with several children, which
takes concurrency, have a sorted list of them.

Characters typed in a row share a span of up to 64, so that one word says which are shown.

## Visibility knows nothing of order

A deletion names ranges of one insertion. An attacker can split a paste at every character, and then delete it whole again and again, with
operations of a few bytes. Counting deletions on the spans would cost the fragments each time. They are counted on aligned blocks of
handles instead, two a level at most, and the order is touched only where a character's visibility really changes.

## Figures

`tideline-lab bench shapes`, three runs on one core. The last column is for four times the size, where n log n would be about 4.5.

| Shape | Size | Time | Times as long |
|---|---|---|---|
| A chain to the right | 2 million | 0.50–0.52 s | 4.1 |
| A chain to the left | 2 million | 1.8–1.9 s | 3.9–4.1 |
| Left and right by turns | 2 million | 1.6–1.7 s | 4.1–4.2 |
| Siblings at one spot | 100,000 | 0.15–0.16 s | 3.8–4.9 |
| The same, each with a child | 100,000 | 0.15–0.18 s | 3.8–4.9 |
| A fragmented paste, deleted again and again | 100,000 | 0.31–0.56 s | 3.6–3.8, and once 6.4 |

Excluding 50,000 operations takes 3–36 ms, with the list of changes for the editor.

## What it costs

- Nothing is ever removed, so a dossier only grows: 110 MB for 2 million ordinary keystrokes, of which 64 are [ids](hashes.md).
- Spans are what make it small. When every keystroke is in a new place there are none to share, it takes 253 MB, and the time goes on
  [waiting for memory](catch-up.md#5-waiting-on-memory).
- Plain Fugue hangs new text from whatever is next to it, and that may be excluded text, which every peer would then be obliged to fetch. So
  an honest author hangs it from a neighbour whose insertion counts.

# The editor

## The browser holds text, and the peer decides

The page has no keys and no operations: only one document's text, and a queue of edits that the peer has not confirmed.
The engine could have run in the page too, which would have meant a second copy of two million operations and a key in
the browser. We did not build that. The plan named `@codemirror/collab`; the editor has a queue of its own instead
(`web/src/text`), which counts code points, and is [kept in the browser's storage](kept-typing.md).

**Crossing.** At first an edit was saved only if the text had not moved since the page last heard, and was otherwise
sent back. That needs no rule for overlaps, but a typist starves if every keystroke crosses with someone's. Now the peer
moves an edit past whatever does not touch it, and sends back the rest.

**Resuming.** After a lost connection the page cannot know whether its last edit was saved. The peer looks in the graph,
the only record as durable as the edit: is this person's next operation in the document that edit?

## Wrong guesses

All the tests passed while each of these was there. Each was suspected from reading, and then shown by a test that failed.

| We thought | But | Now |
|---|---|---|
| Crossing and resuming are independent | Once edits could cross, the next operation might be another window's, or rest on a grant that the page's version lacked. `Tides.` became `Tides.s`. | An edit is never moved past those |
| Any unconfirmed edit may have been saved | With the peer down, two windows typed ` the pier` and ` the deed`. The result was `the deedpier`. | A page asks only about the edit that it sent |
| On a text from a backup, it is safe to drop the deletions | Backspaces are deletions: `Typoing` | The edits are first folded into passages |
| Unsaved text can wait until its document is opened | Nobody opens a deleted document | It is saved in the background, and deleted documents are listed |
| CodeMirror protects a word that an input method is composing | Not when a removal takes the text on both sides: `潮` became `うし潮` | A change that touches the word waits until it is committed |
| A reply lives in its box | A colleague resolved the thread, and the box went | Drafts are kept apart from it |

One fault test failed once for a reason outside the editor. A peer that was restarted within a second of being called
could not call back: the other side took the new stream to have crossed with its own, now dead, and the sync's six
attempts lasted 0.3 s. They now outlast that second.

The rule that an edit is never moved past its author's own broke the test of crossing with a colleague, which had made the
"colleague's" edits on the typist's peer. It was given a real one. Someone who had not made the change upheld it: the test had not done
what its name says, and it still counts seven crossings. But the old story does starve now, which is a known limit below, and a new test
has each keystroke cross once with another window's. A helper that had come to accept a reader's status line from anyone is exact again.

## Speed

`make bench-editor`: 2,050,000 operations by 300 authors, all in one document of 1.85 million characters, and a key every
47 ms. Headless Chromium with no graphics card, on a shared machine of 32 cores at a load average of 9 to 17. Three runs,
in milliseconds.

| | Target | At 60 frames a second | With frames unpaced |
|---|---|---|---|
| First text, from starting the peer; worst of 5 | 1,000 | 407, 346, 369 | 342, 380, 326 |
| First text, with the peer running; worst of 5 | 1,000 | 269, 230, 211 | 259, 219, 236 |
| Keystroke to paint, p95 | 16 | **22.0, 21.1, 21.4** | 15.1, 13.7, 15.7 |
| The same in an empty `<textarea>`, with no editor | | 21.9, 21.0, 21.2 | 10.4, 9.3, 12.1 |
| The same among 8,000 edits a minute | 16 | **21.4, 22.2, 21.5** | **18.0, 19.5, 23.0** |
| Slowest keystroke while 50,000 operations are excluded | no freeze | 33, 27, 27 | 28, 20, 38 |
| Slowest save meanwhile | | 883, 755, 733 | 818, 731, 926 |
| Dragging the slider, mouse to paint, p95 | smooth | 32, 33, 30 | 24, 23, 26 |
| The same while comparing | smooth | 63, 65, 48 | 70, 56, 49 |
| Slider moved to version shown, median | | 100, 91, 82 | 78, 78, 82 |
| Slider moved to comparison shown, median | | 179, 172, 188 | 179, 183, 197 |

At 60 frames a second the 16 ms is missed, and an empty text box misses it by as much, because a key waits for the next
frame. Without that wait it is met narrowly at rest, and missed with the whole cooperative typing in one document. Three
runs just before, at a load of 15 to 54, gave 14.7, 16.9 and 14.9 at rest, and a slowest keystroke of 59.

Only the formatting on screen is drawn, and the peer sends authorship only for that. A removal's changes are applied 48 at a
time, so keys get their turn; saving waits until they are all in, which is the slowest save above.

A profile found one hot spot: turning code points into UTF-16 units scanned the same leaf for each of hundreds of marks,
as soon as it held one emoji. Remembering the scan took that from 793 samples to 61. What is left is spread thinly over
layout, painting and CodeMirror. Skipping the parse for edits off screen made no difference that could be told from noise.

## Known limits

- While the peer answers, an edit goes to the browser's disk only once it has waited 100 ms. If both crash within that time, it is lost.
- An edit that crosses with one of the same person's in that document is sent back and tried again. The third try
  [is moved past it](bugs/typing_is_outrun_by_a_program.md).
- If the home is put back from a backup under unsaved text, the text is [shown as unsaved](kept-typing.md).
- Cursors come only from the peers that one is connected to. An admin who is not among them is known to have seen an
  edit only once they sign something after it, so in a large dossier edits look provisional for longer than they are.
- Evidence of an earlier version runs on to the next stored signatures, and so may hold later edits. The editor says
  how many.
- Only Chromium is tested, though the tests of typing and formatting [were once run in Firefox](formatting.md#wrong-guesses). Where there is no Chromium, `make test` runs the editor's tests that need no browser and says that
  it left out the rest; with `CI` set, it fails.

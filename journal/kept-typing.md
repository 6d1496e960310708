# Kept typing

What was typed must be saved once, where it was typed. Four things broke that.

| How we knew | Cause |
|---|---|
| Twenty words were "kept in this browser". It was killed ten seconds later, and they did not all come back. | Chromium writes `localStorage` about once a minute |
| Five bugs in a row put kept typing into a like, twin, copied or rewritten clause | With its version unknown, typing was placed by searching for its sentence |
| "1000 Total 7715" | A window sent one edit for each round trip, and another could type between two |
| Ben's kept 65,000 was saved at the edge of a cut, and the moved clause read 50,000, unmarked | Waiting edits were moved by position, which drops a deletion whose characters are gone |

The choices below were made by reasoning and by failing tests. None was timed.

## Where it is kept

In IndexedDB with strict durability, under the names and in the signed form that `localStorage` had. So taking over an older release's typing is a copy. The old one is removed once
the transaction has completed. That removal is itself lazy, and a crash can undo it, so the same transaction leaves a receipt. The status line counts an edit as kept only after its write has completed.

| Option | Why not |
|---|---|
| One list of edits for all windows, with one window as its sender | With the peer down, the windows would have to merge each other's edits themselves: a second protocol, with an election. Each window has one entry in the document's queue instead, and the peer merges. |
| Write every keystroke before sending it | A second sync of the disk for each key, to protect it for the few milliseconds until the peer has it. An edit is written after 100 ms, or at once if the peer is away. |
| Number the edits, and have the peer record the last number | Exact, but a write for every keystroke, and an older release's typing has no numbers, so recognizing edits in the graph would have had to stay too. |

Since the peer recognizes an edit by what it does, the disk must never hold an edit in an earlier form than was sent. If the disk holds anything for a window, it is brought up to date before each message.

## One message

The peer signs the edits of a message one by one, in one visit to the dossier's thread. Making them one edit would save syncs, but a keystroke would no longer be an operation whenever the peer lagged.
Past 64 waiting edits, a run of plain typing is joined, so a thousand keys in one paragraph cost 65 syncs.

One message does not cure two windows alone, since the first key still goes by itself. So the peer says when news is the user's own, and a window remembers where its own typing and the other's ended.

## Saved on the version where it was typed

If news deletes text that waiting edits touch, the page does not apply it. It joins the edits, and the peer signs them for the characters of the old version (`editor/apart.rs`). The page then opens afresh.
Marks and choices need no special case, since the engine sees what it would have from a laptop that was offline.

That cannot be done if the typist has since edited the document in another window or by a command, because no version then has the old text with this edit alone, and after a crash the peer could not say that it was saved.
Typing in the midst of a cut is then shown as unsaved, if it outlived a connection or an input method held it.

At first that was done to all such typing. The random test of two windows and a colleague then failed five runs of six: a log showed an undo or a deleted selection crossing with keys that were merely in flight.
Those are now saved at the edge of the cut, where the cursor goes too, and marked. We did not tell the two apart by the time waited, since a busy laptop would then strand live typing.

We considered doing this for every edit, which would end the moving of edits by position. It needs a view of the past for each keystroke that crosses another, and a page could show no news while anything waited.

## An unknown version

The search for sentences is deleted, and such typing is shown as unsaved. That costs a copy and a paste after a backup is restored, even where the sentence is plainly there.

## Wrong guesses

| We thought | But | Now |
|---|---|---|
| Joining edits only composes their changes and their spans | Each key inherits bold from the one before. Joined, only the first letter was bold. | A joined edit states what its words did not inherit |
| The user's own text from another window should always go first | Both windows then give way, each to the other | A window that is carrying on its own run does not |
| A connection that has signed need not record its queue again | A formatting edit is not recognized, so on opening afresh it ended the queue's stretch, and the next save was taken for another's and doubled | Ending a stretch makes the next save begin one |
| A window's copy of the database stays right if each write is announced as it begins | In a random run with three windows, one said for ever that another had unsaved typing. A read could be overtaken by an announcement, or begin after it and before the write. | A write is announced again when it ends, and an overtaken read is dropped |
| Only a change that touches a composed word disturbs it | Any change to its node of text does, and the one test inserted where a new node is made | A change to its line waits, but for words put before the whole line |

## A second check

It was made by someone who wrote none of this. Each row has a test that failed first.

| What happened | Cause | Now |
|---|---|---|
| After a lost answer, "Notice5" became "Notice55" | A newline that is typed over another signs nothing. The peer looked for its operations, and gave up on every edit after it. | Such an edit is passed over, as one that only formats is |
| A random test of lines then still doubled typing, first at its 87th seed | The older releases' form of that edit matched the operations of the next | That form counts only if it gives the right text |
| The page said "Saved" while kept typing was on its way to be signed apart | It counted its edits only after catching up | It counts them on opening |
| A composed word landed at the edge of a clause that its author's command had cut | The cut was looked at before the word was finished | It is looked at afterwards |
| A word that was composed or pasted at the end of a line from Windows went after its carriage return | Only plain typing was moved before it | The cursor cannot rest between the two characters of an ending |
| A window could close without asking while its last keys were on their way to the disk. No loss was seen. | It asked only if the disk had refused | It asks unless the write has completed |

By reading: how a line is signed depends on what follows it, so lines that tie with a colleague's insertion could be signed in a form that would not be recognized. They are now sent back to the page first.

These held: typing kept by the real 0035fbc6, with its page closed or still open, across an upgrade; dragging out of cells; composing in a cell while a colleague changes the row; and a slow read that another window overtakes.
A word that is composed while a colleague deletes its clause is saved at the end of the clause above, and marked.

One gap is left. If the disk refuses the write that precedes a message, its older copy does not say that those edits were sent. A crash between their saving and the removal of that copy would save them again.
Removing the copy first would lose the typing if the peer died then, and offering unsent edits to the peer could mistake another window's for them. The peer could instead look in its history of queues, and have such typing shown as unsaved. That is not built.

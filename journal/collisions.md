# Collisions

## The problem

Dee changes "400 pounds" to 900, Ben corrects that to 950, and Ann removes Dee. Everyone read "950400 pounds", marked saved.

The first design inferred concurrency from two deletions of one character. It needed nothing in the format, but it missed two
insertions ("not not"), neighbouring changes ("sixteen" from "sixty" and "thirteen"), moves and every exclusion: 12 of 30 hard pairs of
edits. Its 800 lines guessed what each person had typed in place of what, and the editor rewrote figures whole to help it.

The promise is now the plain one: if a sentence reads as nobody who changed it ever saw it, it is marked until someone chooses.

## Knowing what someone saw

| Option | Why not, or why |
|---|---|
| End each burst with a digest of the sentence | It says *that* nobody saw the sentence, but cannot give anyone's wording. The end of a burst needs a timer, and a crash loses it. Every burst pays four bytes that do not compress. |
| Name the heads in every edit's `after` | Each then needs a salt of 16 bytes, and whether one edit saw another becomes a search of the graph |
| Name only the last change to the sentence, and infer the rest through it | The chain breaks when the sentence is cut in two |
| Sequence numbers, not links | A fork makes them ambiguous, and a peer that lacks excluded work could not read what Ben saw |
| **A sparse version vector along each author's log** | One lookup says whether an edit saw another. Any sentence can be read as its author saw it, with Dee's excluded words in it. |

Those were compared on paper; only the last was built. A record is signed before the edit, in the same batch, and only when the sentence
holds a colleague's change that the log has not yet named. It names somewhat more than it must, up to 128 KiB, which spares later records.
The price is that an edit then depends on that much of a colleague's work that it does not build on.

## Only a choice clears a mark

Whoever types a space in "500900" has seen the result, so by the plain question the mark would go. Replaying every earlier state of a
sentence is quadratic, and its boundaries move. So the typist's own peer, which can tell, signs a mark first. A choice signs one too,
and Undo reverses the edits between that mark and the choice, and signs it again.

## Typing together

Keystrokes cross all the time, and each crossing is a collision until the next keystroke. `make bench-together` has three browsers type
on real peers, with all that reaches each page 160 ms late, and counts the marks that anyone is shown.

| They type, at a load average of 40 to 150 | A crossing lasts 2.5 s | 8 s |
|---|---|---|
| Each in a sentence of their own, ten minutes | 0 marks | |
| Anywhere in five sentences, ten minutes | 16 | |
| The same for 2.5 minutes, side by side, seeds 1 and 2 | 8 and 10 | 0 and 0 |
| All in one sentence, ten minutes | 5 | |

The aim is one in ten minutes, and the full ten minutes have not been run at 8 s. Every mark that we traced was signed because a change in
dispute was older than the limit. A page sends one keystroke for each round trip, so a burst on a slow link is probably still being saved
seconds after it was typed. An earlier count took any collision that the peer listed for 2.5 s, and found 12 and 26 in two minutes: two people
who type on in one sentence keep one listed all the while. The editor holds a collision back until it is steady.

Only a typist's own peer knows that they were watching, so it decides: it signs no mark if everything in dispute arrived in the last
8 s while a colleague was connected. Someone who stops in mid-crossing signs that they have seen the result, but only if the sides had
just heard each other. Without that condition, syncing straight after offline work would have settled "shall not not enter" unasked.
Two deletions of one character always leave a mark.

## Cost

| `--seed 1 --run 8`, on a busy machine | Before | Now |
|---|---|---|
| `bench catch-up --link office`: bytes, in three trials | 174 to 177 kB | 186 to 189 kB, 7% more |
| Its time, which that load makes meaningless | 234 to 375 ms | 341 to 502 ms |
| `bench collisions`: the first search of that history | 0.4 s, finding none | 1.9 s, finding 4,398 |

"Before" also lacks the other changes of version 3. The property test, at 3,000 seeds, misses no sentence among 1,602 marks; 353 of those
are on sentences that someone saw, as happens to any that is typed in while it is marked.

The lab plans its records with the real recorder, which reads the sentence at each run of typing. That is most of the cost of making a history.

| Processor time for 2 million keystrokes, seed 1 | No records | At first | Now |
|---|---|---|---|
| In runs of 20 | 2.6 s | 24 s | 11 s |
| In runs of 8 | 3.5 s | 97 s | 42 s |

The gain came from checkpoints of each log's size in place of a walk over 128 KiB of edits, from reading a row of keystrokes as one change,
and from dropping threads. The aim was 1.5 times the first column, and it is missed. What is left is mostly waiting on memory, for each
piece of a sentence and each of its authors. A planner that guessed would be quicker, but would not sign what real typing does.

A change may spend 18,000 steps on reading, and skips long hidden text. A restoration reads each sentence once, before its save begins. Of
a block that was deleted again and again, only the first excluded deletion on each branch is kept, once for the whole survey.

A survey is kept, and later ones examine only the sentences near new edits; a change of permissions starts it afresh. `status` never
begins one in a large dossier. Beyond 64 sides, or 64 deletions of one character, a sentence is marked without comparing wordings.

## Wrong turns

| We thought | But | Now |
|---|---|---|
| A side's wording is the whole stretch as they saw it | They recorded only their own sentence. A neighbour that the merge had joined to it would have been offered as deleted. | Their sentences as they saw them, and the rest as it is |
| That is enough where a rival joined two sentences | Choosing gave "the roof, and rent Rent is due" | What lies at the seam is left out too |
| One budget can serve a whole save | One costly change starved the rest, which then recorded everyone: 66% more tips in the lab's history | Each change has its own |
| A preview can survey whatever a removal excludes | The button to remove a flooder stayed disabled for 20 s | A flood is not previewed, and the preview says so |

## What it misses

- Each sentence is judged by itself. A paragraph that two people move is there twice, and a word that one deletes lives on in the copy
  that another moved. Both read as someone saw them.
- Hand-wrapped lines, initials and abbreviations are guessed at, and only for English. A line that ends in a noun, before one that begins
  with a capital, still ends a sentence. Deleting the "Mr" of "Mr. Hale" is not seen as a change to the sentence that then begins at "Hale".
- Typing in a collision that is too large for the budget clears its mark. With a smaller budget that began at 1,500 to 2,500 typed characters,
  or 4,000 to 6,000 pasted ones, in one sentence. It comes sooner if people typed it at the same time.
- Deleting the whole of a marked sentence moves the mark to its neighbour, which offers to bring it back.
- If one side splits a sentence that another changes, only the changed half is marked, and the other's wording repeats the first half.
- If a page's waiting edit deleted what a colleague has deleted meanwhile, the sentence is marked, but its own wording keeps that text.
- An editor can lie about what they saw, as they can simply choose. A removed editor who deletes one long text on thousands of
  forks can still slow a survey, until those are set aside.

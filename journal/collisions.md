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
holds a colleague's change that the log has not yet named.

At first a record named up to 128 KiB more of that colleague's log than it had to, which spared later records. An edit then depended on work
that it did not build on, and a fault test showed the price: losing one of Bob's blocks stranded Ann's edit to another sentence.

| What a record names | Outcome |
|---|---|
| Up to 128 KiB ahead | The stranded edit. It also needed an index of every log's sizes. |
| A count ahead, with no link | Not built. A peer that lacks excluded work would read another sentence than one that holds it. |
| As far as the next signature | Not built. Peers keep different signatures, so the test would pass and the defect stay. |
| The very edits in the surroundings | The test still fails, since the first letter of the *next* sentence was among them, and Bob had written that later. |
| **The same, with that letter only where it decides the boundary, as after "Ltd."** | The test passes as first written. Records cost more where typing is scattered: see [Cost](#cost). |

## Only a choice clears a mark

Whoever types a space in "500900" has seen the result, so by the plain question the mark would go. Replaying every earlier state of a
sentence is quadratic, and its boundaries move. So the typist's own peer, which can tell, signs a mark first. A choice signs one too,
in each sentence that it settles,
and Undo reverses the edits between those marks and the choice, and signs them again.

A save may spend only so long on reading. Where that ran out, the typist at first recorded everything and signed no mark, so typing cleared the mark of a
sentence of 2,000 characters. A firm mark there would fall on every long sentence that two people edit in turn, and recording nothing would do
the same. No budget at all would let an attacker slow every keystroke. So the typist signs a **doubt**, and the survey, for which no save waits, reads the
sentence as they had it. Typing on at the same place, with nothing new seen, signs no more.

## Moves

To the merge a move is a deletion and an unrelated insertion. Ann moves "shall not sublet" while Ben deletes its "not", and the copy keeps the word.
It reads as Ann saw it, so the plain question passes it, and Ben's change is lost without a sign.

| Option | Why not, or why |
|---|---|
| A move in the merge itself | The merge stays |
| Have the survey search for copies of each deleted sentence | Every peer pays, on every survey, for what one author could say once |
| Have the editor report cut and paste | It misses `edit` and `import` |
| **The author's peer compares what its log has cut and pasted, and signs a note** | One place serves them all. It also catches selecting all and pasting the same text back. |

Sentences match if they share most of their letters from either end, since a diff by words often leaves a first "The" in place. The copy is marked with the
rival's wording, and what the rival left behind is offered without the moved words, so no choice repeats them. We first had a choice settle a rival by any
mark near the copy. The random test of choices found three ways in which that failed once sentences were cut differently, so a choice now marks each copy.

A side who had two present sentences as one was offered in place of one half, and so repeated the other. The collision now covers both halves, and
collisions that would overlap are one.

## What a second reader broke

| Tried | What happened | Now |
|---|---|---|
| Choosing the side that kept a row, a list item or a footnote | It came back as plain text, and the footnote's sign as a bare dagger. Undo did the same. | A copy takes the formatting of its original, by the code that restores excluded work |
| Writing one's own wording | All between the first and last difference was typed again, unformatted | Only the words that differ are replaced |
| Two people in one row | Wordings were trimmed, so a choice dropped or doubled the tabs between cells | A collision covers the space that is inside any wording. To end a sentence at each tab was the other way, but a figure whose row was deleted would then pass as seen. |
| Typing a space just after a colleague's old work arrived | "may not repair" lost its mark, since everything had *arrived* in the last 15 s | See [Typing together](#typing-together) |
| Undo of random choices | About one in ten left part of the merged text unmarked. One mark had to serve several sentences, and the retyped text went in front of it. | A mark in each sentence, and the copy is cut at each mark |
| Moving a marked sentence twice | A second card, at its first place, offered to repeat it. In the random test, notes of moves went round in a circle and used up the bound, and a mark vanished. | The latest moves are read first, a mark follows a chain of moves, and no note leads to text that is gone. The bounds went from 8 to 16, which the random test needed for a sentence with ten moves in it. |
| Deleting a clause that another lease, lately imported, also has | It was taken for a move, and a colleague's change was offered in the wrong document | A paste that comes before its cut counts only in the same document |
| Typing together with no delay at all | Twelve marks flashed up in 18 s. A cursor overtook its keystroke and vanished, and a page that thinks itself alone holds no collision back. | The cursor stays where it was. The benchmark's last column is from before this. |
| Counting a sentence as seen only by someone who *changed* it | The oracle had counted anything on anyone's screen. The stricter one found a miss: a rival's deletion brought an edit to the sentence before within reach, and its author passed for a witness. | A witness must have changed the sentence as they saw it |

## Typing together

Keystrokes cross all the time, and each crossing is a collision until the next keystroke. `make bench-together` has three browsers type
on real peers, with all that reaches each page 160 ms late, and counts the marks that anyone is shown.

| Marks in ten minutes, when they type | A crossing lasts 2.5 s, load 40 to 150 | 8 s, load 30 to 50 | 15 s, load 50 to 60 | 8 s, the rich-text editor, load 35 to 45 |
|---|---|---|---|---|
| Each in a sentence of their own | 0 | 0 | 0 | Not run |
| All in one sentence | 5 | 0 | 0 | 0 |
| Anywhere in five sentences | 16 | 3 | 1 and 6, with seeds 1 and 2 | 2 and 2 |

The aim is one in ten minutes. The last row misses it, and none of these was a quiet machine or a release build. Three runs of four minutes at 8 s gave 0, 4 and 2,
so nothing shows that 15 s is better, and it let typing clear a mark that had been on screen for ten. It is 8 s again. A page sends one keystroke for each round trip, and falls seconds behind under load: in the marks that we read, a side had
often not seen a whole word of the other's. Where neither has heard the other, nothing tells that from work done apart, and the mark stays. The benchmark delays a page's
own peer, which in use answers at once, so it is harsher than 160 ms between laptops; that has not been measured. Sending all that
is waiting in one message is the next thing to try. An earlier count took any collision that the peer listed for 2.5 s, and found 12 and 26 in two minutes: two people
who type on in one sentence keep one listed all the while. The editor holds a collision back until it is steady.

Only a typist's own peer knows that they were watching, so it decides: it signs no mark if everything in dispute arrived in the last
8 s while a colleague was connected. A catch-up starts that time afresh: more than 256 operations at once, or a change to the document whose
signature claims to be older. Cursors would need no clock, but they are not relayed. A wrong clock only leaves more marks. Someone who stops in mid-crossing signs that they have seen the result, but only if the sides had
just heard each other. Without that condition, syncing straight after offline work would have settled "shall not not enter" unasked.
Two deletions of one character always leave a mark.

## Cost

| `bench catch-up --seed 1 --link office`, three trials, kB | With no records | With them | More |
|---|---|---|---|
| The standard history, in runs of 20 | 104, 91, 92 | 111, 97, 101 | 6 to 9% |
| In runs of 8 | 130, 125, 122 | 145, 142, 139 | 12 to 14%; it was 7% when records looked ahead |

That is one build, with the lab's records switched off for the first column. The standard case took 247 to 278 ms with them and 273 to 285 ms without, on a machine
too busy to show a small difference. The first survey of the history in runs of 8 took 1.9 s, and found 4,398 collisions, when records still looked ahead.

The property test misses no sentence. We first counted 29% of its marks as needless, but its oracle was counting sentences that someone had typed in while they
were marked, which must stay so. It now follows those, and moves. In 12,000 sessions it finds none missed, and 370 needless of 7,880.

The lab plans its records with the real recorder, which reads the sentence at each run of typing. That is most of the cost of making a history.

| Processor time for 2 million keystrokes, seed 1 | No records | At first | Now |
|---|---|---|---|
| In runs of 20 | 2.6 s | 24 s | 11 s |
| In runs of 8 | 3.5 s | 97 s | 42 s |

The gain came from checkpoints of each log's size in place of a walk over 128 KiB of edits, from reading a row of keystrokes as one change,
and from dropping threads. The aim was 1.5 times the first column, and it is missed. What is left is mostly waiting on memory, for each
piece of a sentence and each of its authors. A planner that guessed would be quicker, but would not sign what real typing does.
Dropping the look-ahead did not help. A whole catch-up benchmark of one trial, on a busy machine, takes 25 s of processor time against 9 s with no records, and in runs of 8, 95 s against 15 s.

A change may spend 18,000 steps on reading, or 16 times that while a colleague is connected. A restoration reads each sentence once, before its save begins. Of
a block that was deleted again and again, only the first excluded deletion on each branch is kept, once for the whole survey.

A survey is kept, and later ones examine only the sentences near new edits; a change of permissions starts it afresh. `status` never
begins one in a large dossier. Beyond 64 sides, or 64 deletions of one character, or [its budget of steps](bugs/survey_has_no_single_budget.md), a sentence is marked without comparing wordings.

## Wrong turns

| We thought | But | Now |
|---|---|---|
| A side's wording is the whole stretch as they saw it | They recorded only their own sentence. A neighbour that the merge had joined to it would have been offered as deleted. | Their sentences as they saw them, and the rest as it is |
| That is enough where a rival joined two sentences | Choosing gave "the roof, and rent Rent is due" | What lies at the seam is left out too |
| One budget can serve a whole save | One costly change starved the rest, which then recorded everyone: 66% more tips in the lab's history | Each change has its own |
| A preview can survey whatever a removal excludes | The button to remove a flooder stayed disabled for 20 s | A flood is not previewed, and the preview says so |

## What it misses

- A move is not noticed if the sentence is [written again in other words](bugs/rewritten_sentence_undoes_a_deletion.md), shorter than 8 characters, written before its cut in another document or [reworded over 1,024 edits before it](bugs/clause_cut_long_after_its_copy.md), or
  [part of more text than a save searches](bugs/clause_written_again_long_after_its_cut.md). Its copy then reads as the mover saw it, and a colleague's change is [marked at the old place](bugs/unnoticed_move_undoes_a_change.md).
  A deletion of the whole sentence is not, unless the new one [is in its place](bugs/replaced_sentence_undoes_a_deletion.md).
- Initials and abbreviations are guessed at, and only for English. A line of under five words ends a sentence before a capital, and
  [a longer one with no stop never does](bugs/sentence_cut_short_is_unmarked.md). Yet lines that all begin with capitals, and have no stop even at the end, [may be taken for a list](bugs/long_items_of_a_list_collide.md).
- Deleting the whole of a marked sentence moves the mark to its neighbour, which offers to bring it back.
- A collision covers the halves of a sentence only up to 32 sentences away, or two if a side has less than a third of its letters. Beyond that a wording, which is shown whole, is only the nearer part.
- On text that several people have shredded, a choice [very rarely](bugs/choice_repeats_words_or_settles_nothing.md) leaves the list no shorter.
- A row of a table is one sentence, so changes to different cells of it are marked.
- If a page's waiting edit deleted what a colleague has deleted meanwhile, the sentence is marked, but its own wording keeps that text.
- An editor can lie about what they saw, as they can simply choose. A removed editor who deletes one long text on thousands of forks can slow it until those are set aside.

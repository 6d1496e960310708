# A deleted clause came back unmarked, if a colleague wrote it again long after cutting it

**How it showed.** Bob deleted a clause. Ann cut it too, and typed it again over 1,024 edits later, or pasted it over 16,384 later. Nothing was marked.

**Cause.** A save looked for the cut only among its author's latest edits.

**Fix.** `past_cuts.rs` indexes the sentences that the author has cut, on any fork and at any time. Each is filed under its weightiest words, up to half of its letters, so any sentence that shares over half must
meet it; and under all its words together, so that a copy is found among thousands that are much like it. The window for pastes is gone.

**Cost.** The index is built when an author first finishes a word after opening: 0.2 s for two million cut characters in a debug build on a busy machine, and little for the usual thousands.
A paste of 250,000 characters then takes 0.15 s. A new clause that is much like one that its author cut long ago gets a note, and a colleague's change to the old one is offered there, even if it was settled where it stood.

**Beyond the bounds.** The index takes 16 bytes for each character while it reads, so it holds only two million. It used to keep the latest, and a save searched no more of its own text; a move beyond either was unmarked.
Now it keeps the earliest, so a restart forgets nothing, and a cut that it has no room for is noted as [untraced](clause_cut_long_after_its_copy.md) when it is made. A larger save is searched in parts, and its cuts are untraced too.
So once an author has cut two million characters, each long cut costs her a note, a clause that she and a colleague both delete is marked needlessly, and a move that takes over 1,024 edits is marked at its old place.
Cuts that an older program made after that many have no such note, and are no longer indexed.

**Test.** `a_clause_that_is_written_again_long_after_its_cut_has_still_moved` in the core's `moves.rs`, which was expected to fail. It now also restarts, and cuts 999 like clauses in between.
For the bounds, `a_clause_has_still_moved_among_more_text_than_a_save_searches`, which was expected to fail too, and `a_clause_is_marked_however_much_its_author_cuts…` in `untraced.rs`.

**Attack.** The index decides only which notes its author signs, so marks still follow from the operations alone. But [one long cut slowed every later save](long_cut_stalls_later_saves.md).
A save searched only 256 K characters, which is one long contract. Its room now grows with its own size, so moving 300 K characters signs 9,000 notes in half a second:
`a_clause_has_still_moved_in_a_passage_of_a_hundred_pages`. Nobody has tried to break that change.

**A tester's attack.** A paste into another document after a long import held. It broke for a cut in three parts. The bound of two million characters was not tried.

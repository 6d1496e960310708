# A deleted clause came back unmarked, if a colleague cut it long after copying it

**How it showed.** Ann copied a clause, typed on for over 1,024 edits, and then cut the old one. Ben deleted it meanwhile. The copy stood, unmarked.

**Cause.** A cut was compared only with its author's latest writing. A first fix found one exact copy nearby, and missed any that was reworded, one of several, far off or in another document. Rubbing the clause out was no cut unless its characters had been written in one row, and never began a search.

**Fix.** A copy is younger than its source, so `earlier_copies.rs` searches all that the author has written since, in any document. One exact copy in the same document is noted as a move.
Any other likeness, or over 256 K characters of such writing, has the cut noted as **untraced**. If a colleague deleted that sentence too, the old place is then marked, so a mistake offers nothing at the wrong clause.
`cuts.rs` takes a row of short deletions for one cut, and the keystroke that ends a sentence begins the search.

**Cost.** The note of a move has a new meaning when its copy is its own first character; older programs cannot connect anyway. A save that cuts a sentence reads up to 256 K characters, and may sign one more note.
Two who just delete a clause get a needless mark if either has written a like one since, or over 256 K characters. Such a mark is at the old place, so the copy must be found and deleted by hand.
A rewording that shares no more than half its letters with the clause, word for word, is a new sentence: nothing tells it from one.

**Test.** `a_clause_that_is_cut_long_after_it_was_rewritten_elsewhere_has_still_moved` in the core's `bounds.rs`, which was expected to fail, and the first two in `untraced.rs`.

**A tester's attack.** Copies were reworded, doubled, put in another document or moved on, and the original was rubbed out in four ways. Those held. It broke for a cut in two or three long deletions, or a copy pasted with a sentence that begins with a figure.

# A numbering that was done in turn was marked, and two that missed a paragraph were not

**How it showed.** Ben saw Ann's new paragraph, and numbered the one above it and then the one below: hers was marked, though nobody had worked apart. Ben numbered three paragraphs while Ann, apart, typed
a new one at the start of the third: hers took the number, and his clause had none. Ben turned bullets into numbers while Ann added a bullet: they read 1, 2, bullet, 3. Neither of those was marked.

**Who found it.** An engineer who attacked [the fix for strikings and numberings](striking_merges_unmarked.md), which had caused the needless mark.

**Cause.** Only an edit that numbered several paragraphs recorded what its author had seen. The search looked only between two numbered items, and only if no other style lay between them.

**Fix.** Every paragraph style now comes after a record, as that page tells. `formatting/missed_numbers.rs` looks past other styles, and takes only one that was given in view of the numbering for a choice.
It also marks a newline that was typed inside the last item, if text which the numbering's author had seen in that item follows it.

**Cost.** Listing collisions reads the last item of each list, and every newline of the document if such an item was split. A heading or a bullet that was meant to interrupt the list is marked too, if it was added apart from
the numbering. Earlier versions signed no records, so in their histories one that was added in turn can be marked needlessly, once, if over 64 styles were given between the two. So can the split of a last item.

**Not covered.** A new paragraph before or after the list is not marked, since every item keeps its number. The fix has not yet been attacked by anyone else.

**Test.** The core's `missed_numbers.rs`.

**A tester's attack.** A tester typed a paragraph before the first, a middle and the last of those being numbered, and added a bullet among them. Each was marked, and a choice mended it. It did not hold for a clause that is added among items which a colleague indents: it stays at the old level and takes the next for its own, unmarked.

**Since then.** A style covers its lines, so the new paragraph is numbered too. [What is left](../lines.md) is in `lines/numbers.rs`, and tested by the core's `numbers.rs`.

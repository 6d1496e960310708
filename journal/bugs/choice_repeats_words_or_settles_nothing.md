# A choice could repeat words, or leave as many collisions

**How it showed.** `random_choices_do_as_shown_and_agree_in_any_order_of_arrival` failed with `SEEDS=8`, and `collisions.md` admitted to one
session in 200.

**Cause.** There were several. A wording could hold words that still showed in a neighbour, and a choice typed them again. A wording with no
stop joined a neighbour whose changes the chooser had not recorded, or which was itself a collision. A rival was overlooked while the first
character left of its copy was a space, and came up after the choice. A mark that had left with moved text came back when the choice deleted
that text.

**Fix.** A collision covers every near neighbour that has words in a wording, and a marked one that a wording would run into. A choice
records all that is in its neighbours, settles marks that moved within it, and names the rivals that were not in dispute. A copy is where
its first letter is. Where a side's sentence goes on, the collision looks 8 and then 32 sentences away, and what shows beyond that is left
out of the wording. If a colleague has written two or more whole sentences into the middle, the wording keeps them after its own.

**Cost.** Collisions are a little larger, and a choice signs more notes. In 800 harsher sessions, with a removal and imports, one choice
still brought up a lost wording beside it, for a reason that was not found. No mark was lost by that, and every session of `marks.rs` can be
settled.

**Test.** That test, whose last assertion was changed. It said that the list grows shorter, and 2 sessions of 800 still broke that: a choice
answered the side that had joined two other marked sentences into one entry, which came apart. It now allows that only if fewer sentences
are marked, and it also demands that nothing is marked which was not waiting before.

**Attack.** A second engineer found that a sentence cut into four still repeated words, which `a_choice_repeats_no_words_however_far_a_sentence_was_cut_apart`
showed before it was fixed. `a_choice_leaves_alone_what_a_side_went_on_to_type` had accepted a result with both rents in it, and now forbids that.
3,200 more random sessions found two more causes of a mark after a choice. The chosen text was cut into sentences without the words before it, and so
otherwise than in its place; and text that was typed straight after the sentence before took over that one's hidden marks. Both are fixed, and
those sessions are now part of the test. The one that failed in 4,000 after that had [another cause](choice_marks_a_neighbour.md).
The changed assertion is weaker in one way and stricter in another, and still rules out choosing for ever.

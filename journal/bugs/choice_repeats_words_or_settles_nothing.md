# A choice could repeat words, or leave as many collisions

**How it showed.** `random_choices_do_as_shown_and_agree_in_any_order_of_arrival` failed with `SEEDS=8`, and `collisions.md` admitted to one
session in 200.

**Cause.** There were several. A wording could hold words that still showed in a neighbour, and a choice typed them again. A wording with no
stop joined a neighbour whose changes the chooser had not recorded, or which was itself a collision. A rival was overlooked while the first
character left of its copy was a space, and came up after the choice. A mark that had left with moved text came back when the choice deleted
that text.

**Fix.** A collision covers every near neighbour that has words in a wording, and a marked one that a wording would run into. A choice
records all that is in its neighbours, settles marks that moved within it, and names the rivals that were not in dispute. A copy is where
its first letter is. Words that show more than two sentences away are still repeated: leaving them out was tried, and left a stray figure
with no wording to choose.

**Cost.** Collisions are a little larger, and a choice signs more notes. In 800 harsher sessions, with a removal and imports, one choice
still brought up a lost wording beside it, for a reason that was not found. No mark was lost by that, and every session of `marks.rs` can be
settled.

**Test.** That test, whose last assertion was changed. It said that the list grows shorter, and 2 sessions of 800 still broke that: a choice
answered the side that had joined two other marked sentences into one entry, which came apart. It now allows that only if fewer sentences
are marked, and it also demands that nothing is marked which was not waiting before.

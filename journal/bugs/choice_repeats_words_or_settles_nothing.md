# A choice could repeat words, or leave as many collisions

**How it showed.** `random_choices_do_as_shown_and_agree_in_any_order_of_arrival` failed with `SEEDS=8`, and `collisions.md` admitted to one
session in 200.

**Cause.** There were several. A wording could hold words that still showed in a neighbour, and a choice typed them again. A wording with no
stop joined a neighbour whose changes the chooser had not recorded, or which was itself a collision. A rival was overlooked while the first
character left of its copy was a space, and came up after the choice. A mark that had left with moved text came back when the choice deleted
that text.

**Fix.** A collision covers every neighbour that has words in a wording, and a marked one that a wording would run into. Words that show
more than two sentences away are still repeated: leaving them out was tried, and left a stray figure with no wording to choose. A choice
records all that is in its neighbours, settles marks that moved within it, and names the rivals that were not in dispute. A copy is where
its first letter is.

**Cost.** Collisions are a little larger, and a choice signs more notes. In the harsher sessions of `marks.rs`, with a removal and imports,
2 of 800 still had a choice after which the list was no shorter. In one an entry came apart into its two marked halves, and in the other a
lost wording came up beside it. No mark was lost in either, and every session can be settled.

**Test.** That test, unchanged, which now passes with `SEEDS=8`.

# Undo took back half of a replacement

**How it showed.** Ann deletes 400, pauses, and types 750. Ben changes the next word. Her first Undo took 750 away, and her second was refused, so the clause had no figure.

**Cause.** Each step was judged alone, and taking a whole word away garbles nothing.

**Fix.** A step that only takes words, or only gives them, looks up to 50 steps down for the opposite at the same place. If that could not be taken back, neither is. Joining the two into one step was
the other way, but it would change what Undo does when nobody else is there. The first fix looked only one way, and left "400750" when the new figure had been typed before the old was deleted.

**Test.** `undo.test.ts`, and the story `lost/undo_takes_a_figure_and_refuses_to_bring_the_old_one`.

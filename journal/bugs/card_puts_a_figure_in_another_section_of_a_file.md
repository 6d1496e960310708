# A card puts a figure in another section of a file

**Found by** an independent test of the clients.

**How it shows.** Ann reorders a file's sections while Ben raises the deposit. His figure is offered in another section, which had the same sentence.

**Cause.** [No move of whole lines is noted](import_misses_the_move_of_a_line_that_a_colleague_changed.md), and single sentences are paired by their text alone.

**Fix.** That move is now noted, which cured this too.

**Test.** The story `wrong/card_puts_a_figure_in_another_section_of_a_file`.

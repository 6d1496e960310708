# A Word import took item (c) for a hundred

**Found by** an independent test of the editor.

**How it showed.** In a list of letters at a level where the editor has Roman numerals, (c) came in as item 100, and the next item was "(ci)". Likewise (ii) came in as the 35th letter.

**Cause.** The number was read back from the printed label. The story's own contract, with a level 1.1, had since come right, because letters follow such a level here too. Other lists still showed it.

**Fix.** An item has the count that the file gives it, and counts on only if the editor would label that count alike. Otherwise its label is fixed text, which is reported. A paste from Word has no counts, so its labels are read in the numerals that its style sheet states.

**Cost.** None.

**Test.** `a letter is not taken for a Roman numeral, nor a Roman numeral for a letter`, and the story `wrong/word_import_takes_item_c_for_a_hundred`.

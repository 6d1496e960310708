# A Word export swapped the parties of a Hebrew sentence

**How it showed.** "Alpha shall pay Beta" had Beta first.

**Who found it.** An independent test of the editor.

**Cause.** Word has to be told the direction of each paragraph and run.

**Fix.** Every paragraph, cell, caption, footnote and comment is written by one function, which marks both.

**Cost.** Runs are cut by the scripts of their letters, and not by the whole of Unicode's algorithm.

**Test.** The story `wrong/word_export_swaps_the_parties_of_a_hebrew_sentence`, and `word-layout-conversion.test.ts`.

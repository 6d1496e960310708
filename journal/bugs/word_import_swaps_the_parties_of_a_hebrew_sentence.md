# A Word import swapped the parties of a Hebrew sentence in silence

**How it showed.** A right-to-left paragraph that began with a Latin name ran from the left.

**Who found it.** An independent test of the editor.

**Cause.** A paragraph here goes by its first letter, and the file's own direction was not read.

**Fix.** The import names each paragraph whose parts change places, and each right-to-left table.

**Cost.** The direction is not kept: the format has no attribute for it, and marks of direction are never obeyed.

**Test.** The story `wrong/word_import_swaps_the_parties_of_a_hebrew_sentence`, and `word-layout-conversion.test.ts`.

# Replacing by word changed part of a figure

**How it showed.** 1,000 was found in 1,000,000.

**Who found it.** An independent test of the editor.

**Cause.** A comma ended a word.

**Fix.** A separator between two digits does not, for words or expressions.

**Cost.** By word, 4 is no longer found in 4.2.

**Test.** The story of this name.

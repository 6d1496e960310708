# A Word import raised the digits of a tracked footnote

**Found by** an independent test of the editor.

**How it showed.** The comment that recorded a tracked new footnote read "£²⁵⁰,⁰⁰⁰".

**Cause.** The note was quoted in the look of its sign.

**Fix.** It ended when tracked changes [became suggestions](../suggestions.md), which read each run in its own look.

**Test.** The story `wrong/word_import_raises_the_digits_of_a_tracked_footnote`, which now reads the suggestion.

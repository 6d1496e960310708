# What changed split a figure

**Found by** an independent test of the editor.

**How it showed.** Only a part of "1 250 000", "-5,000" or "$300" was shown as changed.

**Cause.** Signs, currencies and spaces end a word.

**Fix.** In a comparison they do not end a figure.

**Cost.** None.

**Test.** `testing/stories/run wrong/what_changed_splits_a_figure`

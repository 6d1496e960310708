# An import of swapped columns undoes a colleague's deletion

**Found by** an independent test of the fixes to an import's labels, striking and footnotes.

**How it shows.** In an exported table, Ann puts a column of figures before the column of labels. Ben has meanwhile emptied one of those cells. His figure comes back, with no mark.

**Cause.** tideline content/diff/anchors.rs keeps the label and types the figure again, and a deletion of one word that has moved within its line is not marked.

**Fix.** The import [claims](../import-claims.md) the cells between which a word may have moved, so his unseen deletion there is marked.

**Test.** The story is `wrong/import_of_swapped_columns_undoes_a_colleagues_deletion`.

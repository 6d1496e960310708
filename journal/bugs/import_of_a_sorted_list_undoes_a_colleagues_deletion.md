# An import of a sorted list undoes a colleague's deletion

**Found by** an independent test of the fixes to an import's labels, striking and footnotes.

**How it shows.** In an exported file, Ann sorts three figures that are listed under a heading. Ben has meanwhile deleted the first figure, and left its dash. It comes back, with no mark.

**Cause (likely).** tideline content/diff corrects the figures in place since it began to weigh labels, so his is not known to have moved.

**Fix.** The import [claims](../import-claims.md) the cells between which a word may have moved, so his unseen deletion there is marked.

**Test.** The story is `wrong/import_of_a_sorted_list_undoes_a_colleagues_deletion`.

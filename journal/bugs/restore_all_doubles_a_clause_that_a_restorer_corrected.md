# Restoring all doubled a clause that a restorer had corrected

**Who found it.** An independent test of restoring.

**How it showed.** Ben and Cy each restored one clause, Cy corrected its sum, and both were excluded. It came back twice, with two sums.

**Cause.** A copy was known only if it was spelt exactly as its original.

**Fix.** One copy of each text is restored in a first step. The other is then [spare](restore_all_replaces_a_restored_clause_and_its_striking.md), and its changes follow in a second.

**Cost.** Such a restoration is several saves. If it is cut off, the rest still waits in the list.

**Test.** `two_excluded_copies_are_restored_as_one_with_the_changes_to_both`.

# Compare omitted a renaming

**Found by** an independent test of the editor.

**How it showed.** Two versions that call a document differently showed no change.

**Cause.** A comparison held only text and formats.

**Fix.** It holds both names if they differ, and the page shows them.

**Cost.** None.

**Test.** `testing/stories/run wrong/compare_omits_a_renaming`

# Two imports that each dropped a clause numbered the closing line

**How it showed.** Ann imported a file without clause 2, and Ben, apart, one without clause 3. "Signed today." then became clause 2, unmarked.

**Who found it.** A tester who attacked the fixes for imports.

**Cause.** An import deleted the line feed after a line and restyled the one before, as [the editor had](deleted_line_gives_its_style_to_another.md).

**Fix.** In a formatted document, an import deletes whole lines with the line feed before them (`carried_formats.rs`).

**Cost.** The first line, a line under a blank one or under another change, and lines that a restored version lacks are deleted as they were.

**Test.** "two imports that each drop a clause", in `web/tests/misplaced.test.ts`, which failed before the fix.

**A tester's attack.** Twelve pairs of concurrent edits were merged on real peers, before and after the fix. Imports that drop the same or overlapping lines held, but the fix made two cases worse. A colleague's new line just above the dropped one now runs into the line before it, with a mark, and imports that drop the first and the second clause leave an empty clause, with none.

**Since then.** That fix left the first line, lines under a blank one, restored versions and `edit` as they were, and a style could still pass to the next line. [One function for lines](../lines.md) has replaced it, and `web/tests/deleted-lines.test.ts` passes.

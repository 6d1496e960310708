# Replacing blank lines strips clause numbers

**Found by** an independent test of the fixes. It is open.

**How it shows.** Replace all of `\n\n` with `\n` makes plain text of every heading and clause that followed a blank line, with no notice.

**Cause.** `replacing.ts` pairs the new line feed with the first of the two, which holds the style of the blank line.

**Test.** The story `wrong/replacing_blank_lines_strips_clause_numbers`.

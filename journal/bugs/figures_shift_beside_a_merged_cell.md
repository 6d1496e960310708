# Figures beside a merged cell moved to another column

**How it showed.** The two tests "in their columns".

**Cause.** The reader of HTML counted `colspan` and not `rowspan`.

**Fix.** Each importer names the column of every cell, and `import/builder.ts` leaves the ones before it empty and fills every row to the width of its table. Rows that Word begins late are placed too, and two tables that touch are kept apart.

**Cost.** An empty paragraph between two tables that touch.

**Test.** Those tests, in `web/tests/faithful-conversion.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and shifted a pasted row with [an invisible cell](styles_and_layout_change_imported_words.md), which is fixed.

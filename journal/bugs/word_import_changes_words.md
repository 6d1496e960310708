# Importing a Word file lost a price, revived a struck word and joined two figures

**How it showed.** The tests "simple field", "ticked box", "live text" and "page break": a price and a tick vanished, a hidden or struck "not" came in live, and 12 and 34 became 1234. Nothing was reported.

**Cause.** Mammoth drops what it does not know, ignores the styles of runs, and writes nothing for a page break. We reported only a fixed list of things.

**Fix.** `import/docx-body.ts` reads the XML itself. It follows styles, fields and symbol fonts, and its default for an unknown element is to keep the words inside it and report it. Each loss is listed with the words before it. A part that stops short is refused.

**Cost.** About 600 lines of our own in place of a library, which now only supplies sample files to the tests. Equations are still left out, and said to be. The notice lists five places for each kind of loss, and counts the rest.

**Test.** Those tests, in `web/tests/faithful-conversion.test.ts`, which failed before the fix. `web/tests/outside-reader.test.ts` compares files that other programs wrote with what LibreOffice reads in them.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and found [more changed words](styles_and_layout_change_imported_words.md), which are fixed.

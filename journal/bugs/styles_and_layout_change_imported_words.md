# A struck word came in live, and figures were joined or raised

**How it showed.** In an attack on [the new reader](word_import_changes_words.md) and on pasting. What a table's style, a file's defaults or a paste's style sheet struck or hid came in live. 400 became ⁴⁰⁰ in a line that was moved up as a whole. Boxes side by side joined 12 and 34, and an invisible cell shifted a row. Nothing was said of tracked changes in footnotes, of two lines of a cell read as "12 345", of a link to a footnote that did not come, or of Markdown's `[Price]: £400`, repeated footnotes and `12*34*56`.

**Cause.** The readers did not know these constructs, and none is an unknown element.

**Fix.** The styles and the layout are followed (`import/docx-styles.ts`, `html-sheet.ts`, `html.ts`), and the rest is reported. XML that is nested more than 256 deep is refused.

**Cost.** Of a paste's style sheet, only rules for a tag or a class are read. A table's style that strikes only some rows is reported, and not followed.

**Test.** `web/tests/unusual-conversion.test.ts`, in which all but the last test, of export and import, failed before the fix.

**Attack.** A third engineer found that [an overridden rule dropped words](overridden_style_rule_drops_pasted_words.md). A fourth found more in [Word files](word_files_of_other_programs_change_words.md) and in [pastes](pastes_from_office_programs_change_words.md).

# Search misses a Word file's watermark and choices, and runs a text box into its paragraph

**Found by** an independent test of the clients.

**How it showed.** A Word exhibit has the watermark PRIVILEGED, a form's list set to Scotland, and a text box tied to the middle of a sentence. Search finds neither word nor that sentence, quotes its 400 as 40012, and does not name the file. It holds if the same words are ordinary text.

**Cause.** web/src/exhibits/word-text.ts `wordsOf` reads neither `v:textpath` nor `w:ddList`, which `EMBEDDED` lacks too, and reads `w:txbxContent` in the middle of its paragraph. The import knows all three.

**Fix.** A list's choice and a box's tick are read where they stand, by the import's own function. Text boxes, shapes and watermarks are read after their paragraph. So is hidden text, which was quoted as live: it follows `[hidden]`.

**Cost.** A phrase in quotation marks is no longer found across hidden words and those in sight.

**Test.** The story `wrong/search_misses_a_word_files_watermark_and_choices`, and `web/tests/exhibit-conversion.test.ts`, which failed before.

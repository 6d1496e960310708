# A plain import undoes a word in a moved clause

**Found by** an independent test of the clients.

**How it shows.** Ben adds "not" to a clause that Ann then moves. Her older file, from a folder with no version, deletes it without `--replace`.

**Cause.** The move typed his word again in her name, and only whole sentences are traced back to their first writer.

**Fix.** The importer's own moves are followed by their notes. Each copied character keeps its writer, and what was deleted within the passage is looked for in its new place too.

**Cost.** A plain import reads the moves of each document that it changes.

**Test.** `a_plain_file_undoes_no_colleagues_edit_in_a_line_that_its_user_has_moved`. The story `lost/plain_import_undoes_a_word_in_a_moved_clause`.

# A plain import undoes a word in a moved clause

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben adds "not" to a clause that Ann then moves. Her older file, from a folder with no version, deletes it without `--replace`.

**Cause.** The move typed his word again in her name, and only whole sentences are traced back to their first writer.

**Test.** The story `lost/plain_import_undoes_a_word_in_a_moved_clause`.

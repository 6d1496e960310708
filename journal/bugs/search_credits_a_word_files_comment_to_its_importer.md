# Search credits a Word file's comment to its importer

**Found by** an independent tester of the clients.

**How it showed.** Ann imports Cy's comment "We waive the arrears." Search lists it as "comment by Ann".

**Cause.** `make` in `search/texts.rs` notes a remark's signer, and not its claimed author.

**Fix.** Search gives the name that the file claims, in quotation marks, and who brought it in.

**Cost.** None.

**Test.** The story `wrong/search_credits_a_word_files_comment_to_its_importer`.

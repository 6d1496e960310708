# A reworded comment comes back from Word

**Found by** an independent tester of the clients.

**How it showed.** Ann exports her comment "We accept 400.", and then rewords it to "We do not accept 400." The file returns unchanged, and the old wording comes in as a second thread, in the name of "Ann".

**Cause.** `Markup::plan` in `editor/markup.rs` compares a file's remarks with their present wordings, and not with those of the version that was exported. Replies to the old wording would go to the new thread.

**Fix.** A remark is known by the wording that it had at the export too.

**Cost.** None.

**Test.** The story `wrong/reworded_comment_comes_back_from_word`, and `word-return.test.ts`.

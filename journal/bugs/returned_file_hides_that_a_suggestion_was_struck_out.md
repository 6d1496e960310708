# A returned file hides that a suggestion was struck out

**Found by** an independent tester of the clients.

**How it showed.** Ann suggests "not" and sends the file. Cy deletes that word with tracking on. The import says "0 suggestions and 0 comments came in", and Ann's suggestion waits as before. It is the same if he rejects it, or accepts it and then deletes it. If he answers her 400 to 975 by striking 975 and typing 500, *Accept all* gives 975500.

**Cause.** A file is read with all changes rejected and with all accepted. A deletion within an insertion is in neither reading, so `changesBetween` finds nothing. `Markup::plan` never looks for suggestions that went out and did not come back.

**Fix.** An export records which suggestions went out, and where. Wherever the file would leave other words than they do, a comment and the notice give both wordings. Their wording is a suggestion too if only one of the two can be accepted. Ours still waits, since no file may reject a colleague's work.

**Cost.** A Word file has some 25 more characters of properties for each suggestion and thread. Their alteration of words that we only add must be retyped from the comment.

**Test.** The story `lost/returned_file_hides_that_a_suggestion_was_struck_out`, and `word-return.test.ts`.

# An imported figure goes with a colleague's exclusion

**Found by** an independent test of the clients.

**How it shows.** Ann imports a correction that Ben had made too, and is told that it is saved. Excluding his work brings the old figure back, unmarked. It can be restored, as his.

**Cause.** An import signs nothing for a change that the document has already, whoever made it.

**Fix.** An import that saves a document also signs, as having seen it, each deletion of words that only colleagues have made, in a line that reads as the file does. After the exclusion the old figure stays deleted, the sentence is marked, and her wording is on offer.

Typing his words again in her name would need no mark. It was rejected: two laptops that did so apart would double them, and his folder, comments and formats would be left on deleted characters.

**Cost.** A deletion and a record for each such change.

**Left open.** Words that both only added, and whole lines that both deleted, still go with his exclusion. So does a shared change in a line that differs otherwise, or in a file that needed no change. They can be restored as his work (`an_addition_that_an_excluded_colleague_made_too_is_still_on_offer`).

**Test.** `a_correction_that_an_excluded_colleague_made_too_is_still_on_offer`. The story `lost/imported_figure_goes_with_a_colleagues_exclusion`.

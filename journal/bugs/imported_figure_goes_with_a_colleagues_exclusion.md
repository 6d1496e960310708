# An imported figure goes with a colleague's exclusion

**Found by** an independent test of the clients.

**How it shows.** Ann imports a correction that Ben had made too, and is told that it is saved. Excluding his work brings the old figure back, unmarked. It can be restored, as his.

**Cause.** An import signs nothing for a change that the document has already, whoever made it.

**Fix.** The import signs an *adoption*: a claim that names the characters of each change which only colleagues have made. If an exclusion undoes one, the place is marked, and her wording is on offer.

The first fix signed his deletions again in her name. It left out words that both only added, whole lines, and a file that needed no change.

Typing his words again in her name would need no mark. It was rejected: two laptops that did so apart would double them, and his folder, comments and formats would be left on deleted characters.

**Cost.** A claim and a record for each such import.

**Test.** `a_correction_that_an_excluded_colleague_made_too_is_still_on_offer`, and the three after it. The story `lost/imported_figure_goes_with_a_colleagues_exclusion`.

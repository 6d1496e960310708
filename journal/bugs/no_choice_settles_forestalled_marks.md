# No choice could settle a sentence with many forestalled marks

**How it showed.** With the budget of a sentence made small, random sessions ended with a mark that came back after every choice. With the real one, it takes about a hundred marks that were signed unaware of a choice.

**Cause.** A choice names the open marks and the forestalled ones. Each list paid to tell which is which. If the budget ran out between them, a mark was in neither, while a survey that could not pay held it open.

**Fix.** The forestalled ones are listed first. A mark can then be in both lists, and never in neither.

**Cost.** None.

**Test.** `a_choice_settles_any_number_of_marks_that_an_earlier_one_forestalled` in the core's `bounds.rs`, which fails without the fix.

**Attack.** With two choices made apart, 90 to 2,000 marks were signed unaware of them, at one letter or spread over the sentence, and with doubts among them. Kept and fresh surveys agreed, and choices settled all. Nothing was found.

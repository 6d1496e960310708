# A sentence that was cut short hid a double negative

**How it showed.** `wrong/sentence_cut_short_is_unmarked`: two people each negated one sentence that had a line break before a capital, or
the short form "subs.", and there was no mark.

**Cause.** Where it had to guess whether a sentence ends, it guessed that it does. Each half was then as its author saw it.

**Fix.** It now guesses that the sentence goes on: after a word and a stop, if a small letter, a figure or a bracket follows on that line;
and after a line of five words or more that has one of a few English verbs and no stop. Headings and most items of lists have no such verb.
Whoever types in a line with no stop records the next as well, since a word can now join them.

Before a small letter the word must have five letters at most. Without that limit, a longer run of the random sessions met an older fault,
which is still open: cutting a marked sentence in two can leave its mark on one half. Having a typist mark both ends of a dispute cured that,
but broke the test of undoing a random choice, and was taken out again. The core's `unmarked.rs` shows the fault.

**Cost.** Changes to neighbouring sentences are marked where those are written in lower case, begin with a figure, or are lines with verbs
and no stops. Old histories can show such marks when first opened. A wrapped line with no listed verb in its last 40 characters, or in
another language, is still cut before a capital.

**Test.** Two more cases of `two_changes_to_one_sentence_collide_and_each_choice_gives_its_authors_text`, and
`the_items_of_a_list_stay_apart_and_a_line_that_comes_to_run_on_is_not_marked`. Only the story was seen to fail without the fix.

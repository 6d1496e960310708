# A sentence that was cut short hid a double negative

**How it showed.** `wrong/sentence_cut_short_is_unmarked`: two people each negated one sentence that had a line break before a capital, or
the short form "subs.", and there was no mark.

**Cause.** Where it had to guess whether a sentence ends, it guessed that it does. Each half was then as its author saw it.

**Fix.** It now guesses that the sentence goes on: after a word and a stop, if a small letter, a figure or a bracket follows on that line;
and after any line with no stop, colon, semicolon or tab that has five words, 40 characters or an earlier sentence, unless the next begins with a bullet.
Whoever types in a line with no stop records the next as well, since a word can now join them. At first such a line also needed one of a few English verbs,
which left "The tenant owes the deposit and pays" cut before "Harbour". Only someone who knows the language can tell that from an item of a list, so it is marked in doubt.

Before a small letter the word must have five letters at most, since a longer one is seldom a short form. That limit also kept the random sessions from meeting
[an older fault](cut_sentence_loses_half_its_mark.md), which has since been fixed.

**Cost.** Changes to neighbouring sentences are marked where those are written in lower case or begin with a figure. Long lines with no stops are one sentence, unless they [look like nothing but a list](long_items_of_a_list_collide.md), and a long heading is one with
the sentence after it. Two people who change different lines while apart are asked to choose, and only *Keep it as it reads* keeps both changes. Old histories can show such marks when first opened.

**Test.** `a_wrapped_sentence_is_one_though_its_first_line_could_be_an_item_of_a_list`, which was expected to fail, five more cases of `two_changes_to_one_sentence_collide_and_each_choice_gives_its_authors_text`, and
`the_items_of_a_list_stay_apart_and_a_line_that_comes_to_run_on_is_not_marked`. Only the story was seen to fail without the fix.

**Attack.** A second engineer added the comma and the name, and saw the case of the name fail first. The fix had also caused a bug: since any word could
now be a short form, nearly every edit depended on whoever wrote the next sentence, and `a_lost_block_strands_no_replacement_in_another_sentence`
failed. A record now leaves the next sentence out unless the short form is a listed one. That can cost a needless mark, where someone types a new
sentence in front of a small letter while a colleague changes the end of the one before. With the limit of five letters lifted, seed 1088 now misses no sentence,
but such marks become common enough to fail an older test, so the limit stays.

A third found that the last fix had [made one sentence of an ordinary list](long_items_of_a_list_collide.md).

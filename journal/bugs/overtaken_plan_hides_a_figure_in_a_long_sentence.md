# Typing during one's own import merged two figures in a long sentence, unmarked

**How it showed.** Ann typed 900 while her import of 500 was being worked out, in a sentence too long to read in a save. It read 500900, with no mark.

**Cause.** Only reading the sentence showed that [the plan had been overtaken](import_hides_a_merged_figure.md). Without that she signed a doubt, which her own log answered, since it saw both changes.

**Fix.** If her log has seen anything since the plan was made, she signs firm marks in place of the doubts.

**Cost.** Such a sentence is marked needlessly if she typed elsewhere while the plan was made.

**Test.** `a_plan_is_no_witness_to_its_authors_typing_in_a_sentence_too_long_to_read` in the core's `bounds.rs`, which failed first.

**Attack.** The figure stood at the start, middle and end of sentences of up to 540,000 characters. The plan was overtaken by its author, by a colleague, or by both, and was signed at once or in parts. All 24 cases were marked, and stayed so after more typing.

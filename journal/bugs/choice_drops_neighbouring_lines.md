# A choice dropped neighbouring lines

**Who found it.** The check that plays random work on three laptops (`work_at_random`). A test of sorted lists had shown one case.

**How it showed.** Choosing a wording dropped a line that a colleague had added beside the disputed one. In a list of long lines with no stops it undid all that anyone else had done: 66 of 300 stories lost a line. Restoring a line beside a colleague's made a needless mark, whose only wording deleted it.

**Cause.** A wording was all of the marked text as one person had it, and a list with verbs was one sentence.

**Fix.** Whole lines that a side has not changed are offered as they stand (`other_lines.rs`). Three lines that begin with capitals and have no stop are a list even with verbs, and their moves are noted item by item. Restoring whole lines beside others is no merge.

**Cost.** Wrapped prose of three lines that all begin with capitals, and that never comes to a stop, is judged line by line.

**Test.** `a_correction_is_carried_into_a_sorted_list_of_long_lines_without_stops`.

**Not cured.** When wordings are chosen at random, a clause can still end up lost, doubled or garbled. Of 1,000 dense stories of sentences or rows, under ten end so with two people, about 35
with three, and up to 75 if two of the three are restored. Lists without stops fare up to twice as badly, and worse if one of two people is restored. The causes seen were: two people moving the first line or one line; a new line that is taken for a rewording of a
deleted one; and a restorer's own reading, which includes excluded text. Each rule that was tried cured some seeds and left others, so
`whichever_wordings_are_chosen_each_clause_stands_once` is expected to fail.

# After a sorted file was imported, a choice deleted another line

**How it showed.** Ann sorted a list of creditors while Ben corrected a figure. It landed in another creditor's line, and choosing his wording deleted that creditor.

**Who found it.** An independent test of folders and Word files.

**Cause.** A line that had moved was compared word by word with the one that took its place.

**Fix.** [Passages are paired](../pairing-passages.md) before words are compared, and those that moved are deleted and inserted whole.

**Cost.** Moved lines are typed again in full.

**Test.** `no_record_lends_its_words_to_another_however_they_are_sorted_dropped_and_reworded` in `content/diff/tests.rs`, on 2,100 lists.

**Left open.** On real peers, 38 of 80 random lists went wrong before, and 13 do now. All 13 are among the 20 whose lines are long and end in no stop. The import moves those lines whole too, but the engine
reads a run of them as one wrapped sentence, so the colleague's wording of it lacks the lines that moved in. See `a_correction_is_carried_into_a_sorted_list_of_long_lines_without_stops`.

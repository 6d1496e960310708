# An excluded format could be neither seen nor restored

**How it showed.** `lost/excluded_formatting_cannot_be_restored`: Dee struck a clause through and was removed. It read as live, and nothing
showed which words she had struck.

**Cause.** Only text made a passage. An excluded format was listed among the other operations, with no place.

**Fix.** Wherever an author's excluded formats would change text that shows, that is a passage like any other: quoted in its place, counted
as waiting, and restored or dismissed.

**Cost.** Listing excluded work reads the formatting of the documents that its author formatted.

**Test.** `an_excluded_format_on_text_that_counts_is_a_passage_and_is_restored_once` in the core's `restoring.rs`. Only the story was seen
to fail without the fix.

**Attack.** A second engineer compared random restorations, all at once and one at a time, with what their author had. They [struck out the wrong words](restoring_strikes_out_the_wrong_words.md).

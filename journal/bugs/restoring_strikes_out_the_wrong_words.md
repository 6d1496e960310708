# Restoring a format gave it to words that its author had left plain

**How it showed.** Dee struck a clause through, typed a new figure into it without the stroke, and was removed. Restoring her work struck out the new figure too.
It happened in 11 of 200 random sessions.

**Cause.** A restored format ran from one shown character to another and grew to the next, and so covered her hidden text, and the copy of that. Two formats that were signed
in one batch could also have the same rank, and were then decided by their ids.

**Fix.** A format is restored in parts, around her text or its copy, and grows no further than the next character, shown or not. A copy states its own value wherever
the words before it will have one. Each format of a batch replaces the one before.

**Cost.** More passages for one format. A copy is known by standing just before its original, so if someone types at its end, the format is offered for it again.

**Test.** `restored_words_are_struck_through_just_where_their_author_had_them_so` in the core's `restoring.rs`, which failed before the fix. It passes 6,000 sessions.

**Attack.** A second engineer only played `lost/excluded_formatting_cannot_be_restored` again in a browser. It holds, now that [another bug](leaving_the_editor_hangs_chromium.md) is fixed.

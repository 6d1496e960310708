# An edit struck out a live figure

**Who found it.** An independent test of struck words.

**How it showed.** `edit` or `choose --text` replaced a live figure that followed a struck one, and the new figure was struck too.

**Cause.** New text took the formats of the character before it.

**Fix.** It is struck only in place of struck words or among them (`formatting/replacing.rs`).

**Cost.** In a document with struck words, such an edit is planned on a copy, so that no save waits for it.

**Test.** The story `wrong/edit_strikes_out_a_live_figure`.

# Undoing a thief's deletion threw out a colleague

**Who found it.** An independent test of removals.

**How it showed.** Gus typed, and invited Cat. A thief deleted "not". The only moment on offer also excluded Gus's words, Cat and her work.

**Cause.** The list of moments joined every edit that inserts nothing to the typing before it, even across a grant.

**Fix.** Keystrokes are one moment only while they are of one kind, in one place and one sentence, with no permission operation or claimed pause of over a minute between them. Everything else is a moment of its own (`editor/stints.rs`).

**Cost.** A sentence with a corrected typo is three moments. To join backspaces to the typing before them would read better, but would hide a thief who begins with one.

**Test.** The story `lost/undoing_a_thiefs_deletion_throws_out_a_colleague`, and `stolen_keys::keystrokes_are_one_moment_only_while_they_do_one_thing_in_one_place`.

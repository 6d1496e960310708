# A comment stayed gone after its figure was brought back

**How it showed.** After Undo, it still said "The text is gone".

**Who found it.** An independent test of the editor.

**Cause.** An undo types a copy, and less than a sentence gets no note of a move.

**Fix.** A comment follows a copy that stands in the very place of the deleted text, has its letters, and was made in sight of the deletion (`collision/retyped.rs`).

**Cost.** A short search for each comment whose text is gone.

**Test.** The story of this name.

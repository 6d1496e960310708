# One's own wording revived a struck figure

**How it showed.** A struck 300 before a disputed figure came alive, and the rent read 300700.

**Who found it.** An independent test of the editor.

**Cause.** The wording was compared by whole words, and the two figures made one word.

**Fix.** A replacement is narrowed to the struck or live parts that it changes (`content/struck.rs`).

**Cost.** None.

**Test.** The story of this name.

# A card showed struck words as live

**How it showed.** It offered "shall not pay" where the "not" was struck out.

**Who found it.** An independent test of the editor.

**Cause.** Wordings were bare text.

**Fix.** A collision and its wordings say which stretches are `struck`. Cards draw them so, and `collisions` writes `[struck out: …]`.

**Cost.** The striking is read once for each listed collision, in documents that have any. Finding each character by its position was tried first, and failed the test of costs.

**Test.** The story of this name.

# Changes to different cells were marked

**Who found it.** An independent test of cards.

**How it showed.** Ann changed a row's quantity and Ben its price. The row was marked, and each wording undid the other's change.

**Cause.** A row was one sentence.

**Fix.** A full row of three cells or more is judged cell by cell, as a list is by its items.

**Cost.** Such a row can combine cells that nobody saw together.

**Test.** The story `wrong/changes_to_different_cells_are_marked`.

# A rival choice deleted a clause that had been kept

**Who found it.** An independent test of moved clauses.

**How it showed.** Ann moved a clause that Ben deleted. Apart, she kept it and he used his wording. It was then gone, and nobody was asked again.

**Cause.** Two choices were contrary only if both changed the text, and were told apart by what they typed.

**Fix.** Keeping moved lines is a choice like any other, and is known by the text that it keeps.

**Cost.** One more card. Keeping a merged sentence that has not moved still yields to a wording.

**Test.** The story `lost/rival_choice_deletes_a_kept_clause`.

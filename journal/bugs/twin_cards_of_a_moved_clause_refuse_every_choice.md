# Twin cards of a moved clause refused every choice

**Who found it.** An independent test of moved clauses.

**How it showed.** Once the neighbour that held a stray word was deleted, a moved clause had two cards with one id, and every choice was refused.

**Cause.** The line and its sentence were each marked, with the same place, text and wordings, and an id that fits two was refused.

**Fix.** Cards with the same whole id offer the same, so the first is settled.

**Cost.** None known.

**Test.** The story `stops/twin_cards_of_a_moved_clause_refuse_every_choice`.

# Twin cards of a moved clause refuse every choice

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben adds a word to a clause that Ann moves. She deletes the neighbour at whose end it was left. The clause then has two identical cards, and every choice is refused.

**Cause.** The sentence's mark and the moved line's are both listed. They have one place, text and wording, and so one id, which is refused as ambiguous.

**Test.** The story `stops/twin_cards_of_a_moved_clause_refuse_every_choice`.

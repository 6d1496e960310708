# A pasted quotation was marked as a moved clause

**Who found it.** An independent test of moved clauses.

**How it showed.** A sentence that had once been moved in a contract was pasted into a letter, or moved in a second contract. A card there offered a colleague's figure from the first.

**Cause.** A paste could claim a cut that had been pasted already.

**Fix.** A cut is claimed once, for as long as its copy has not been deleted.

**Cost.** None known.

**Test.** The stories `wrong/pasted_quotation_is_marked_as_a_moved_clause` and `wrong/card_offers_a_figure_from_another_contract`.

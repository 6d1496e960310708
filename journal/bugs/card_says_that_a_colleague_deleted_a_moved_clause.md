# A card said that a colleague had deleted a moved clause

**Who found it.** An independent test of moved clauses.

**How it showed.** After both his figures were taken, a further card offered a blank wording as his.

**Cause.** A mark named an edit of his that had not seen the clause's copy.

**Fix.** That of [neighbouring lines](choice_drops_neighbouring_lines.md): a line which a side has not changed is offered as it stands.

**Cost.** None known.

**Test.** The story `wrong/card_says_that_a_colleague_deleted_a_moved_clause`.

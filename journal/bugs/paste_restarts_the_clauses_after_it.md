# A paste into a list had the clauses after it start again from 1

**How it showed.** Two formatted paragraphs were pasted at the end of clause 1. Clauses 2 and 3 became 1 and 2, and nothing was said.

**Cause.** A list starts again after any other paragraph, and a paste took no heed of what followed it.

**Fix.** The rest of the list is told to continue. If a later number changes all the same, as when numbered items are pasted, the user is told (`editor/insertion.ts`).

**Cost.** A formatted paste above a list counts its items again. Plain lines become items, as typed ones do, and that is not announced.

**Test.** "a paste into a list", in `web/tests/pasting.test.ts`, which failed before the fix.

**Attack.** An engineer who had not written it pasted and dragged in Chromium, at the start, middle and end of clauses. A paste [in the middle of a clause](paste_cuts_a_clause_or_several_cells.md) repeated its number, and [a drop](drops_are_not_treated_as_pastes.md) still restarted the list.

**A tester's attack.** A clause was cut with its ending and pasted elsewhere in its list. It did not hold: the list read 1, 1, 2 or 2, 1, 2, with no notice.

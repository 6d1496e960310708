# Tab in a suggested clause demotes the one above (open)

**Found by** an independent tester of the clients.

**How it showed.** In *Suggesting*, Ann presses Enter and Tab at the end of clause 2, and types a sub-clause. Once all is accepted, clause 2 is 1(a), and her sub-clause is clause 2.

**Cause.** Suggested words are a widget on the line above. `review/keys.ts` takes Enter, the arrows and the erasing keys there, but not Tab, which acts on that line.

**Open.**

**Test.** The story `wrong/tab_in_a_suggested_clause_demotes_the_one_above` is expected to fail.

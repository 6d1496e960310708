# Tab in a suggested clause demotes the one above

**Found by** an independent tester of the clients.

**How it showed.** In *Suggesting*, Ann presses Enter and Tab at the end of clause 2, and types a sub-clause. Once all is accepted, clause 2 is 1(a), and her sub-clause is clause 2.

**Cause.** Suggested words are a widget on a line of the text, and every command but Enter acted on that line. Tab in a suggested row therefore put another row in the middle of it.

**Fix.** Keys and buttons are run on the text as it would be with the suggestion (`review/overlay.ts`), and what they do becomes part of that. One that would reach beyond the suggested lines is refused, with a message. The card names an item's level.

**Cost.** None.

**Test.** The story `wrong/tab_in_a_suggested_clause_demotes_the_one_above`, and `suggestions.test.ts`

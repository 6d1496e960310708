# Restoring two people's work lost a correction

**How it showed.** Ben made Dee's 500 into 900 and deleted her next sentence. Both were excluded, and restoring all gave "pay 500 pounds. Pets are allowed.900".

**Who found it.** An independent test of excluded work.

**Cause.** A deletion of excluded text changed nothing that showed, so it was in no passage. Dee's text was copied in one piece, so Ben's figure fell after it.

**Fix.** A passage includes what its author deleted of other people's excluded text, and restoring it retires those characters. A copy is cut wherever someone else's excluded text stands in it (`passage.rs`).
If Dee's text is restored first, Ben's deletions are carried over to the copy (`restored_copies.rs`). That reads the restoration's own edits and not its notes, since less than a sentence gets no note.
Passages that are restored together get the formats of all their authors, and restoring all gives them everyone's (`lost/restoring_loses_a_striking_of_excluded_text`).
Restored one by one, they still lose a colleague's formats (`lost/restoring_one_by_one_loses_a_striking`).

**Cost.** Such deletions are now listed as passages, and a dismissed passage that gains one waits again. Listing reads each restored text that an excluded author had deleted from.

**Test.** `restoring_together.rs`: together and one by one, in each order, in a phrase and in 800 sentences.

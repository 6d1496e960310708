# A readmission by a barred admin's promotee earned the withheld text

**How it showed.** A tester attacked [repeating_a_lost_removal_shows_the_text](repeating_a_lost_removal_shows_the_text.md). Bob had lost Sam's removal. Sam promoted Ed, Ed let Eve back in, and Cat removed her again. Bob's laptop got all that at once, and sent Eve his new text.

**Cause.** Text was denied for a seat that a barred person had granted, and Ed was not barred himself.

**Fix.** It is denied for any further seat whose grant is not trusted, by the rule that decides what may lift a bar (`bars.rs`).

**Cost.** One more kind of removed person is only warned by such a laptop.

**Test.** `hostile::repeated_removals::nor_someone_whom_his_promotee_has_let_back_in`.

**A tester's attack.** A tester played the first story again on real peers, and it held. It did not hold when the promotee let in a new key, rather than a removed editor, and a colleague removed that key: it was sent the text. That was so before the fix too.

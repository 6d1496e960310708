# A new key that a barred admin's promotee lets in is sent the withheld text

**How it showed.** A tester attacked [promotees_readmission_shows_the_text](promotees_readmission_shows_the_text.md). Bob had lost Sam's removal, and accepted that. Sam promoted Ed, Ed let a new key in, and Cat removed it. Bob's laptop got all that at once, and sent that key his new text.

**Cause.** By reading: `Bars::review_denials` looks only at further seats, and a first seat is taken from anyone who is not barred.

**Fix.** Text is denied for a first seat too, if its grant would fall but for the barred (`bars.rs`). To treat it as any further seat would be wrong: that also denies their past to those whom the barred admin had let in honestly.

**Test.** In `hostile::repeated_removals`, `nor_a_new_key_that_his_promotee_has_let_in`, with a chain of two keys, a restart, and a repetition in the same bundle. `but_someone_whom_he_had_let_in_before_…` is its control.

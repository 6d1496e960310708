# A new key that a barred admin's promotee lets in is sent the withheld text (open)

**How it showed.** A tester attacked [promotees_readmission_shows_the_text](promotees_readmission_shows_the_text.md). Bob had lost Sam's removal, and accepted that. Sam promoted Ed, Ed let a new key in, and Cat removed it. Bob's laptop got all that at once, and sent that key his new text.

**Cause.** By reading: `Bars::review_denials` looks only at further seats, and a first seat is taken from anyone who is not barred.

**Fix.** None was tried, since it was found too late for a fix to be attacked and checked. Text should be denied for a first seat too, if its author is an admin only through the barred.

**Test.** The story `access/newcomer_of_a_barred_admins_promotee_reads_the_text`, which is expected to fail.

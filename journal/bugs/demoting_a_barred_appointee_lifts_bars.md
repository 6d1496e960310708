# Demoting a barred admin's appointee lifted its bar, and brought its waivers into force

**How it showed.** An engineer who attacked [the fix for a barred admin's own waiver](repetition_revives_a_barred_admins_waiver.md) had Mal appoint Pup, and Pup waive Dee's removal. Ann made Pup a reader, and at once served both Pup and Dee.
The waiver also came into force if she removed Mal alone. Trying its neighbours, we found that an editor who had come along could waive anything once Mal promoted him.

**Cause.** Trust went with the person. Whoever had any grant from a trusted admin, even the second half of a demotion, was trusted in every role.

**Fix.** It goes with the role (`dossier/vouching.rs`). Only an admin who came along as one, or whom such an admin has made one, lets anyone in, repeats a removal or waives it. A demotion vouches for nobody.
A waiver is not heeded if its author owes his office to someone who was barred until he was removed. `move --waive` tells him so. The bar for a forked account uses the same rule.

**Cost.** An honest admin whom only a barred one has appointed or promoted can settle nothing until the bars are settled by another, who may then give her the role again.

**What stays.** To repeat Mal's removal keeps his grants, as any removal does, so Pup then reads unless it is removed first, as the alert says.

**Test.** `moving_bars::to_demote_his_appointee_is_not_to_vouch_for_it` and the two after it, which failed before the fix.

**A tester's attack.** Its secrecy held in the original script and against two demotions in a row, a promoted editor's waiver and repetitions, second moves, replace-key, and the barred admin's demotion or readmission. His promotee can lift the bars by removing the remover, which is the README's known limit. Two small faults repeated 3 of 3: a deliberate readmission at a lower role is taken for a demotion and stays barred, and the advice to give the admin role again is refused while anyone is barred.

# A colleague passed new text to a barred man

**How it showed.** A review of the known issues, in `access/colleague_passes_new_text_to_a_barred_man`. Ann's disk lost Mal's grant and removal. After `accept-loss` her text went to Ben, who served Mal.

**Cause.** The bar was a record of one laptop.

**Fix.** An admin's `accept-loss` first signs word of each lost removal, as a setting. Whoever holds it bars that person and their appointees, until an admin removes them again or she runs `--readmit` (`dossier/lost_removals.rs`).
Her later edits follow it in her log, so they cannot arrive without it.

| Option | Why not |
|---|---|
| Revoke him at once | She lacks his grant and so all his work, which that would exclude for everyone |
| Revoke him unasked when the grant returns | Her text can leave first, and nobody sees what it keeps |
| Let any member sign the word | It comes with no proof, so any editor could cut anyone off. An admin can already. |

**Cost.** A new setting in format 7. The bar of someone who is no admin still binds only her laptop. Someone who was removed twice, and brings back the first lost removal, ends it at her colleagues.

**Test.** `soundness::colleagues_keep_the_bar_of_an_admin_who_has_accepted_the_loss_of_a_removal`.

**An attempt at an editor's bar** is in `bb1f2c4d`, as `removal_proofs.rs`. Each laptop kept the signed notices of removals apart from its log, and one whose user is no admin announced them again after `accept-loss`.
Both open stories held, but eight tests of lost removals failed, in `lost_files`, `hostile::kept_notices` and `hostile::repeated_removals`. In the last, a barred person read new text. So it was undone.

**Since then** a removal is [kept with its proof](../proofs.md), and all this applies only once both copies of that are lost too.

# After a move, a readmission was taken for a demotion

**How it showed.** An engineer who attacked [the fix for a barred admin's appointee](demoting_a_barred_appointee_lifts_bars.md) had Ann remove the appointee, and later let it back in as an editor. Her peer went on refusing it.
And `move --waive` advised asking for the role of admin again, which is refused while anyone is barred.

**Cause.** A demotion vouches for nobody, and is a revocation followed by a lower grant. Her two commands had signed just that.

**Fix.** In a moved dossier, a readmission that would read so is signed as two grants, and the second vouches (`plan_grant`). The hint now says only to ask another admin to waive.

**Cost.** One more operation in that case.

**Test.** `moving_bars::to_remove_his_appointee_and_let_it_back_in_is_to_vouch_for_it`.

**A tester's attack.** A tester removed an admin of a moved dossier, let him back in as an editor, had him write, and removed him again. It held: his role was right, and he learned that the removal was final.

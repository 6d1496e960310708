# A storm left a laptop barring every admin

**Found by** repeated storms of the audit, once in 175, on an overloaded machine. The record was not kept, so the cause comes from reading the code.

**How it showed.** A laptop lost its log, and then barred every admin and its own owner. It could fetch no exhibit, which broke the promise *exhibits* and no other.

**Cause.** The inventory lists each removal that a laptop has heard of, even as a notice. If the log is lost and no member brings that removal back, its subject stays barred. With every admin barred, nobody can repeat a removal, and only `accept-loss --readmit` is left. That is the [known wait](barred_person_reads_through_colleague.md).

The audit had two proofs of such a loss. `must_withhold` excused the laptop's withheld work, and took a colleague's lost removal for proof. `has_lost_permissions` let the audit take the owner's step, and
looked only at what that laptop had signed or shown in a reading. So it missed a removal that came as a notice, or just before the fault. *Convergence* held in that storm, which fits the first proof having been met and the second not.

**Fix.** It is in the audit: the first proof now counts for the second. No laptop is excused that was not excused already, and after the step it must still fetch every exhibit.

| Other option | Why not |
|---|---|
| Lift the bars once every admin is barred | Someone whose removal was lost would be served again. |
| Take the laptop's word for the loss | One that barred its colleagues for no reason would pass. |
| Count a removal as lost if only a removed laptop holds it | No storm has shown that case, and it would excuse more. |

**Test.** `doctored::losses::a_loss_that_excuses_withholding_may_also_be_accepted`. The four beside it show that neither is excused by the removal of someone else, one signed after the fault, one that
somebody holds, or a contest that no disk lost. A failed storm of the suite leaves its record in `target/tmp`.

**Since then** a removal is [kept with its proof](../proofs.md), and all this applies only once both copies of that are lost too.

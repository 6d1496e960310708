# A barred admin lifted his bar by having its record set aside

**How it showed.** Only Dee had recorded Mal's bar, and she had also imported 6 MiB. Mal removed her and excluded it all. The laptop of Cat, a reader, set that work aside, and from the next load it barred nobody.

**Cause.** [An excluded record is read](barred_admin_removes_the_witness.md), but only if it is loaded.

**Fix.** Nothing is set aside while someone whom a move has barred is a member, or could contest his removal.

**Cost.** Excluded junk stays loaded in such a dossier until an admin has repeated or waived the removal.

**Test.** `moving_bars::nor_by_having_her_work_set_aside_with_the_record_in_it`, which failed before the fix.

**Attack.** Mal had a puppet remove him and then itself, so that no member was barred, and contested that once the work had been set aside. [His bar was gone](barred_admin_steps_out_and_back.md), which is fixed.

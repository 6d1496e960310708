# Adopting a lapsed demotion removed the person

**How it showed.** `wrong/confirming_a_demotion_removes`: the step that `status` offered removed her, and excluded her work as an editor.

**Cause.** Only the demotion's revocation was endorsed, without the grant that followed it.

**Fix.** `acts/demotions.rs` reads a revocation and the grant that follows it as one act. Adopting one signs a fresh revocation that keeps what counts, and the lower role. The alert calls it a demotion, and ends once the role is that low.

**Cost.** None.

**Test.** `dead_ends::adopting_a_lapsed_demotion_demotes_and_keeps_the_work_done_since`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.

# Restoring relisted an exhibit that a colleague had deleted

**How it showed.** Ben deleted one of Dee's exhibits and renamed another. Her attaching was then excluded, and `restore --all` undid both of his edits.

**Who found it.** An independent test of the core.

**Cause.** An excluded exhibit was described by its excluded edits alone.

**Fix.** It is offered with any name or deletion that counts.

**Cost.** A deleted one comes back only when it is asked for by its edit.

**Test.** The story `wrong/restore_relists_an_exhibit_that_a_colleague_deleted`, and `no_act_but_a_restoration_adopts_an_excluded_exhibit`.

# `--since` kept the very edit that it named

**Who found it.** An independent test of removals.

**How it showed.** `revoke Gus --since` an edit by his puppet succeeded, and the edit still counted.

**Cause.** Only the subject's own work was checked.

**Fix.** `permissions/outcome.rs` holds each removal's outcome against what was asked. It refuses this one, and gives the id of the grant that let the puppet in.

**Cost.** A third person's edit no longer serves as a mark in time. The first form refused the remover's own edits too, which an existing test showed to be in use.

**Test.** The story `wrong/revoke_since_keeps_the_puppets_edit_that_it_names`, and `stolen_keys::a_preview_names_the_acts_that_go_and_those_that_stay`.

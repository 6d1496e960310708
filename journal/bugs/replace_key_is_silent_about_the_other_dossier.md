# `replace-key` was silent about other dossiers

**How it showed.** An independent test of stolen laptops, in `wrong/replace_key_is_silent_about_the_other_dossier`. The lost key wrote on in a second dossier.

**Cause.** A preview looked only at one dossier's graph.

**Fix.** `permissions/surroundings.rs` adds what lies outside that to each removal's preview, or to its result if there was no preview. It names this home's other dossiers in which the old key is a member.

**Cost.** A replacement reads every dossier's summary.

**Test.** `stolen_keys::replacing_a_key_names_the_other_dossiers_in_which_it_still_counts`.

# An edit counted beside a standing revocation of its author

**How it showed.** The story `access/edit_beside_waived_revocation_counts`, and the audit's check of *authority* whenever a storm came to a
waiver. Dee was let back in on mere word of her removal, and typed. The revocation then arrived and stood, and her edits still counted,
against the brief's third promise.

**Cause.** Version 3 of the rule let a seat whose grant waives a revocation cover every edit.

**Fix.** Version 4: no standing revocation of its author may be concurrent with an edit that counts. A waiving seat's range starts at the first
edit whose `after` reaches each standing waived revocation (`dossier/waivers.rs`). An honest edit names each waived revocation that it holds.
The model and the SAT circuit state the rule's sentence itself, and not the engine's shortcut. The admin is warned before signing a waiver, its
holder is warned while the revocation may arrive, and she is told how to restore her work if it does.

**Cost.** Verdicts change, so the protocol is `tideline/5` and an older peer is refused as "a different version". Whoever holds the rest of a
waived revocation can release it late and exclude that work, which must then be restored. A home in which this has already happened loses those
edits from its text on opening, and its user gets the same alert. The warning lasts for as long as the revocation is a notice that stands.

**Test.** The 360 vectors, on the model, the circuit and the engine; `waivers::` in the core's checks; and
`a_waived_revocation_that_arrives_excludes_what_was_written_beside_it`. Only the story was seen to fail before the fix.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.

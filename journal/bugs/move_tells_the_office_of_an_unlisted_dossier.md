# A move tells the office who is in an unlisted dossier

**Found by** an independent test of the operator's tools.

**How it showed.** A steward ran `steward --unlisted d`, and later `move d`. Within a second the office's `audit` listed the dossier's members, by their names on its staff list. The move said nothing of it.

**Cause.** `is_unlisted` (`crates/tideline/src/people/reporting.rs`) looks only for the dossier's own id, and a move makes a new one. It does not follow `moved_from`.

**Fix.** Before any roll is made, each dossier that was moved from an unlisted one is recorded as unlisted too, unless the steward has run `--listed` for it. `steward --status` shows it.

**Cost.** The record `cooperative` has another list. Someone who knows an unlisted dossier's id can keep a new one out of her rolls by calling it a move.

**Test.** The story `access/move_tells_the_office_of_an_unlisted_dossier`. It failed before.

# A move tells the office who is in an unlisted dossier (open)

**Found by** an independent test of the operator's tools.

**How it showed.** A steward ran `steward --unlisted d`, and later `move d`. Within a second the office's `audit` listed the dossier's members, by their names on its staff list. The move said nothing of it.

**Cause.** `is_unlisted` (`crates/tideline/src/people/reporting.rs`) looks only for the dossier's own id, and a move makes a new one. It does not follow `moved_from`.

**Open.**

**Test.** The story `access/move_tells_the_office_of_an_unlisted_dossier` is expected to fail.

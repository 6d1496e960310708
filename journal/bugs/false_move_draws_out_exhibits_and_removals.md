# A dossier that falsely claimed to come from ours was given its exhibits and removals (partly open)

**How it showed.** Mal, a removed editor, founded a dossier that named the old one as its origin, and listed an exhibit whose name he had seen and whose file he had never had. Ben joined it by a ticket. His peer served Mal the file, and signed there a record of a removal of which Mal had not heard.

**Cause.** Anyone can name any origin, and joining took that on trust, so that the files could follow an escape.

**Fix.** Nothing is passed on unless the mover has at some time been an admin of the old dossier (`Origin::is_credible`). **Open** for a removed admin: his dossier has the same history as that of an admin who escaped and was then removed, and her files and bars must follow. Only asking the user at `join` could tell them apart, and that was not tried. A member must still choose to join his dossier.

**Cost.** A member whose copy of the old dossier lacks the mover's appointment records no bar until it comes, and brings no files along by joining.

**Test.** In `moving_bars`, `a_former_editor_learns_nothing_by_claiming_that_his_dossier_came_from_ours`, which failed before the fix. `nor_does_a_former_admin` is expected to fail.

**Attack.** Nobody but its author has tried to break this fix.

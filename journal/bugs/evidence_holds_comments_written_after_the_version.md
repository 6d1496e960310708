# Evidence held comments that were written after its version

**Found** by an independent test of evidence. Ann replied to a privileged comment in another window, and then named the version that History still showed. Its evidence had both comments.

**Cause.** The edit that names a version follows its author's earlier edits. The check for later work listed the kinds that mattered, and left out comments, exhibits and permissions.

**Fix.** Naming is refused if the version would hold any later operation but the giving or taking of a version's name.

**Cost.** History must be opened again in more cases.

**Test.** `named_versions::a_version_is_not_named_if_it_would_hold_anything_later_than_was_shown`.

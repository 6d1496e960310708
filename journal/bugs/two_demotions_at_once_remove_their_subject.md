# Two demotions at once remove their subject (open)

**Found** by an independent test of the editor. Two admins lowered one person's role while apart. She was removed, and her edits meanwhile were excluded.

**Cause.** A demotion is a revocation and a grant. Each revocation is concurrent with the other's grant, and so closes that seat.

**Not fixed.** A revocation would have to name the role that it leaves, which changes the rule and the format. That has not been tried.

**Test.** The story `wrong/two_demotions_at_once_remove_their_subject` is expected to fail.

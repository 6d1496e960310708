# The alert about a flood offered to remove an honest carrier

**How it showed.** It was admitted in [the hostile reviews](../hostile-reviews.md): until an edit builds on a former member's flood, admins were offered the removal of whoever brought it.

**Cause.** An honest carrier and a lying one look the same then, and the alert offered its step regardless.

**Fix.** It still names the carrier and says what to ask, but offers a step only against someone who wrote the flood or built on it.

**Cost.** An admin who finds that the carrier is guilty must remove them by hand.

**Test.** `a_former_editors_key_with_a_members_stops_at_the_quota_and_the_member_is_named` took the offered step. It now requires that none is offered, and that a removal by hand ends the alert.

**Attack.** A second engineer checked the changed test. Its workload is the same, and it still requires that the removal ends the alert.

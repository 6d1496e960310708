# `--since` an edit kept the grant that followed it

**Who found it.** An independent test of removals.

**How it showed.** With 100 kB unsent, a thief edited, let in a puppet and removed Ed. A removal as of that edit kept both acts.

**Cause.** It went by the order of arrival, and permission operations overtake a heavy backlog.

**Fix.** Of the author's permission operations, only those stay that the edit or an earlier one links, or that show themselves to come from another copy of the key. Edits still go by arrival.

**Cost.** Beside a heavy backlog, a grant from a second copy of the key, on which nothing was typed, looks like the thief's and goes too. The preview names it.

**Test.** The story `access/revoke_since_keeps_a_thiefs_later_grant`.

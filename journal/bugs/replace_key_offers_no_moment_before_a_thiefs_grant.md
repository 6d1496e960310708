# A thief's grants and removals could not be chosen

**Who found it.** An independent test of removals.

**How it showed.** A thief invited Mal, removed Dee and then typed. The earliest moment on offer kept both acts, and the dialog named neither.

**Cause.** The list read only the log of edits.

**Fix.** It has the key's permission operations too, and `tideline moments` prints it. The preview lists the acts that go and those that stay (`permissions/fates.rs`).

**Cost.** A preview lists at most 100 permission operations on each side, 100 edits that go and the last 10 that stay, and says when there are more. By the rule a trustee's vote outlasts any revocation, so it is listed as staying.

**Test.** The story `access/replace_key_offers_no_moment_before_a_thiefs_grant`, and `stolen_keys::a_preview_names_the_acts_that_go_and_those_that_stay`.

# Work beside a void guest's could not be collected

**How it showed.** Ben built on words by the guest of a removed admin. He was told that his work was left, and the remover could not take it.

**Who found it.** An independent test of an earlier build.

**Cause.** The search for former members' packs asked only for people with a standing.

**Fix.** It also goes back for everyone whom the ledger names, within the same 4 MiB.

**Cost.** None.

**Test.** The story `stops/work_beside_a_void_guests_cannot_be_collected`, and `gaps::work_that_builds_on_the_guest_of_a_removed_admin_is_collected`.

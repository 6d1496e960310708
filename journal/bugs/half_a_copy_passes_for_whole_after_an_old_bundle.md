# Half a copy passed for whole after an old bundle

**How it showed.** An accepted half copy read last month's bundle, which added nothing, and its backups then passed.

**Who found it.** An independent test of an earlier build.

**Cause.** Any whole bundle was taken for the rest.

**Fix.** The bundle must hold all of colleagues' work that the half copy did when it was accepted.

**Cost.** Half a copy checks a whole bundle twice.

**Test.** The story `wrong/half_a_copy_passes_for_whole_after_an_old_bundle`, and `backups::half_a_copy_fails_its_backups_until_the_rest_has_come_or_is_given_up`.

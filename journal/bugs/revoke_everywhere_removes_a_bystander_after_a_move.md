# `--everywhere --json` removed a bystander

**Who found it.** An independent test of removals.

**How it showed.** Removing an honest admin also removed those whom he had invited to a moved dossier, unreported.

**Cause.** Under `--json` each removal was planned afresh, so that from the old dossier made the next a repetition.

**Fix.** The previewed operations are signed under `--json` too. The result of any removal lists in `others` everyone else whose role it changed.

**Cost.** None.

**Test.** The story `wrong/revoke_everywhere_removes_a_bystander_after_a_move`.

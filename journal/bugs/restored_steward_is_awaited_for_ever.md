# A restored steward with a dossier to herself was awaited for ever

**Found by** an independent check of the promises.

**How it showed.** No report of an offboarding was ever done, and none named the dossier that held it up.

**Cause.** A steward answered only when all her copies were sound. A restored copy with no colleague and no hub listens for someone who does not exist.

**Fix.** Such a copy counts as reported once the office has its roll.

**Cost.** A grant that her backup lacks, and that no office or steward has heard of, is missing from the report, like any grant that has yet to reach a steward.

**Test.** `a_restored_steward_with_a_dossier_to_herself_is_not_awaited_for_ever`

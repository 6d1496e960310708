# Evidence left a dossier that refuses bundles

**Found by.** A review of every way by which text leaves a laptop.

**How it showed.** A moved dossier that could not tell colleagues of a missed removal refused to write a bundle, and still wrote evidence of the same text.

**Cause.** Each caller had to remember two checks, and evidence made one.

**Fix.** `OpenDossier::shareable` makes both.

**Cost.** No evidence can be made until the move is settled.

**Test.** `moving_transcripts::a_removed_mover_is_copied_no_later_work_and_told_no_later_removal_unless_he_is_trusted`.

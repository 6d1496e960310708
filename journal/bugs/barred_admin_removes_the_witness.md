# A barred admin lifted his bar by removing whoever had recorded it

**How it showed.** Only Dee held Mal's removal, and she recorded it. Mal removed her from the new dossier, and Cat served him again.

**Cause.** His revocation excluded her record, and a record counted only while its signer was a member.

**Fix.** A record that proves itself still counts if its signer was revoked by its subject, or by someone whom only he let in (`View::with_recorded`).

**Cost.** An admin who is [falsely barred by an editor](editor_replays_a_revocation_as_a_bar.md) and removes that editor herself needs another admin's waiver. Each review of the bars looks through all the settings. A record that cannot prove itself still falls with its signer.

**Test.** `moving_bars::a_barred_admin_does_not_lift_his_bar_by_removing_whoever_recorded_it`, which failed before the fix.

**Attack.** Nobody but its author has tried to break this fix.

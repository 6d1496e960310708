# A sealed backup with no dossier loses to a first start

**How it showed.** A home was sealed and copied before it had any dossier. Unpacked on a laptop where Tideline had started once, its key was ignored, even with its passphrase, and `join` was refused.

**Who found it.** An independent test of the operator's tools.

**Cause.** With no log to try keys on, any key in the clear wins over a sealed one.

**Fix.** None yet.

**Test.** The story `stops/sealed_backup_with_no_dossier_loses_to_a_first_start`.

# A backup passed for whole without a readmitted editor's work

**Found by** an independent test of the core.

**How it showed.** Dee was removed with work unsent, and let back in. A reader's full disk turned her next report away. Its bundle claimed
the whole history and passed `verify`. With a Dee who was never removed, both said that work was awaited.

**Cause.** `is_missing` in `tideline-node/src/dossier/awaited.rs` took an operation for present if any branch of its author's log was as long.
Someone who is let back in, or restored, writes on a new and shorter branch.

**Fix.** The operation is sought by its name. Of work that is set aside only the tips are known, so there length still decides, but only if the author may no longer edit.

**Cost.** A copy can await an editor's operation that lies in the middle of her set-aside work, until its next finished sync with whoever showed it.

**Test.** The story `wrong/backup_passes_for_whole_without_a_readmitted_editors_work`.

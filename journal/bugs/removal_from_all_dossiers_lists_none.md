# A removal from all dossiers listed none

**How it showed.** An independent test of the editor, in `wrong/removal_from_all_dossiers_lists_none`.

**Cause.** The dialog reported only failures.

**Fix.** A notice names each dossier, and says in which of them more had arrived.

**Cost.** None.

**Test.** The story, and `permissions.test.ts`.

# `revoke --everywhere` failed with many dossiers at a distant hub

**Who found it.** An independent test of the fixes to access.

**How it showed.** With 41 dossiers at a hub 300 ms away, it said that no hub had answered for a dozen of them.

**Cause.** The visits take turns, but shared one deadline of eight seconds.

**Fix.** Each visit that succeeds starts the eight seconds afresh.

**Cost.** Nothing is signed until all those visits have ended.

**Test.** The story `stops/revoke_everywhere_fails_with_many_dossiers_at_a_sound_hub`.

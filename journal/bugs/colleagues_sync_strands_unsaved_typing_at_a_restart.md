# A colleague's sync stranded unsaved typing at a restart

**How it showed.** After a colleague had fetched set-aside work, a restarted peer did not know the editor's version, so what was typed meanwhile was not saved.

**Who found it.** An independent test of set-aside work.

**Cause.** Serving loads that work at the graph's end. A version named the graph's last operation, which a restart unloads.

**Fix.** A version names the last operation that is not set aside, and is found by that if none of the work counted in it.

**Cost.** None. Work that is first set aside under an open editor needed [a fix of its own](work_set_aside_under_an_open_editor_strands_its_typing.md).

**Test.** The story `lost/colleagues_sync_strands_unsaved_typing_at_a_restart`.

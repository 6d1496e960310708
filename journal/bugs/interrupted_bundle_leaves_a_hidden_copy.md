# An interrupted bundle left a hidden copy

**How it showed.** Ctrl-C during `bundle write` left the whole history on a stick, under a hidden name.

**Who found it.** An independent test of backups, keys and services.

**Cause.** A draft was deleted only when it was dropped, and only `export` cleared away old ones.

**Fix.** On SIGINT, SIGTERM or SIGHUP a command deletes its drafts and then dies of that signal. Every writer first clears away the drafts of killed commands. A file with no name would be better, but a stick's file system cannot make one.

**Cost.** After SIGKILL or a power cut the draft stays until Tideline next writes to that folder.

**Test.** The story `access/interrupted_bundle_leaves_a_hidden_copy`, and `a_draft_is_cleared_away_by_the_next_writer_unless_someone_is_writing_there`.

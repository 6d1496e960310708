# An import put a deleted photograph under another label

**How it showed.** Ann deleted a label and its photograph's blank line from a file. The photograph above went in its place.

**Who found it.** An independent test of the clients.

**Cause.** A line with no words was traced only by the line break after it, which a deletion of the next lines takes along.

**Fix.** It is traced by the line break before it, which holds its style.

**Cost.** None. A file still cannot say which of two adjoining blank lines was deleted.

**Test.** The story `wrong/import_puts_a_deleted_photograph_under_another_label`.

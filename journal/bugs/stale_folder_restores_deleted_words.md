# A stale copy of a folder brought back deleted words

**How it showed.** Ann imported a folder, deleted a line that it had added, and imported an earlier copy of the folder. The line came back.

**Who found it.** A check of exported folders.

**Cause.** Her imports could not be told from her typing.

**Fix.** The home [remembers which edits its imports signed](../stale-files.md), and those are not made again. If the words were a colleague's, the user is asked.

**Cost.** That question.

**Test.** `a_stale_copy_brings_back_nothing_that_its_importer_has_deleted` in `stale_files.rs`.

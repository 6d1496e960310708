# An import of joined lines undid a deletion

**Who found it.** An independent test of imports.

**How it showed.** A file joined two lines and put a third above them. A word that a colleague had deleted from the second came back.

**Cause.** Joined lines are paired with nothing, so they had no say in what had moved, and were typed again.

**Fix.** The parts of a joined or split passage weigh in that choice, twice as much as a whole one.

**Cost.** None known.

**Test.** The story `wrong/import_of_joined_lines_undoes_a_deletion`.

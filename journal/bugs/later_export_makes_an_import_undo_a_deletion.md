# A later export made an import undo a deletion

**How it showed.** Ann moved a line in her file while Ben deleted its "not". After she had exported to another folder, her import brought the word back, unmarked.

**Who found it.** An independent test of files and folders.

**Cause.** A moved line is deleted whole, so the file seemed to have Ben's deletion, and to have begun as the later export.

**Fix.** A file is not traced to a later text if it changes the place of one of that text's deletions.

**Cost.** A file that did begin there is then merged from its folder's version, and may be marked needlessly.

**Test.** The story `lost/later_export_makes_an_import_undo_a_deletion`.

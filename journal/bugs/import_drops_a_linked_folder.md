# An import left out a linked folder without naming it

**How it showed.** In an attack on [the warning for hidden folders](import_drops_a_hidden_folder.md). A link to a folder of Markdown was counted among the "files not ending in .md". If it was hidden, nothing was said.

**Cause.** Links to folders are not followed, and were taken for files.

**Fix.** Each is named, and so is a hidden folder that has one.

**Cost.** They are named even if no Markdown lies behind them.

**Test.** `an_import_names_every_link_to_a_folder_that_it_leaves_out` in `tests/cli/imports.rs`. The programs of `2d1dc830` named none of the three.

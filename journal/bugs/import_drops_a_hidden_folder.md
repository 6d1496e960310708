# An import left out a hidden folder in silence

**How it showed.** `.drafts/lease.md` was not imported, and nothing said so. Of several hidden files, only the first was named.

**Cause.** The warning looked only at the names of hidden entries, and never into a folder.

**Fix.** Each hidden file or folder that has any Markdown is named.

**Cost.** Hidden folders, such as a repository's, are listed to find that out.

**Test.** `an_import_names_every_hidden_file_or_folder_of_markdown_that_it_leaves_out` in `tests/cli/imports.rs`. The same steps failed on the programs of `f388a7ea`.

**Attack.** Hidden folders were nested, put inside visible ones and given capital endings, and a link was made to loop. Those did no harm, but [links to folders went unnamed](import_drops_a_linked_folder.md).

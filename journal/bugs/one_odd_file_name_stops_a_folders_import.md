# One odd name kept a folder out

**How it showed.** A tab or a Windows-1252 letter in one name failed the import, with a message that did not help.

**Who found it.** An independent test of folders and Word files.

**Cause.** Names had to be UTF-8 with no control character.

**Fix.** A name that is not UTF-8 is read as Windows-1252. A control character becomes its picture, such as ␉, since a space could spell another document's name. A name that is still refused is quoted.

**Cost.** None.

**Test.** `odd_names_are_mended_and_strays_are_left_out` in `plain_folders.rs`.

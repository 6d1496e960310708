# A Japanese PDF showed and gave no words

**How it showed.** Its page was blank, and Search named no file.

**Who found it.** An independent test of the editor.

**Cause.** The standard maps of characters were not in the build.

**Fix.** The thirteen commonest are. Search names a file that needs another.

**Cost.** About 155 kB of the program. All of the maps would take 875 kB, for which its limit has no room.

**Test.** The story `wrong/japanese_pdf_shows_and_finds_nothing`.

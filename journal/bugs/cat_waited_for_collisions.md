# `cat` waited for a busy document's collisions

**How it showed.** With two million keystrokes by 300 authors, `cat` printed nothing for seven seconds, and as long again after each keystroke.

**Who found it.** An independent test of an earlier build.

**Cause.** To warn of a few marked sentences, it surveyed the whole document and worked out the wordings of 200.

**Fix.** The survey is kept with the dossier, and a warning quotes sentences without their wordings. See [the journal](../slow-views.md).

**Cost.** The first survey of a dossier still reads all of it.

**Test.** The story `stops/cat_of_a_busy_document_waits_for_its_collisions`.

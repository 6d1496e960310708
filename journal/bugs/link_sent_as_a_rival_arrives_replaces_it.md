# A link replaced a colleague's that had only just arrived

**How it showed.** His link had reached her peer, and not her page. Hers replaced it, unmarked.

**Who found it.** An independent test of the editor.

**Cause.** Formats alone made no new version for the editor, and a format named the foremost that counted as the one that it replaced, seen or not.

**Fix.** New formats make a version, and a format replaces only what had reached the page. The version alone was tried first, and changed nothing.

**Cost.** One more small message when a colleague formats. A paragraph's style still replaces whatever the peer holds.

**Test.** The story of this name.

# Evidence of an earlier version holds later edits (open)

**How it showed.** It was admitted in [the editor's page](../editor.md). The dialog warns of it, and says how many.

**Cause.** Only an author can sign, and a peer keeps one signature for a stretch of edits. An edit in the middle of a stretch can be proved only with the rest of it.

**Fix.** Not tried. A peer could sign its own user's edits at the cut, but not a colleague's. For those it could end the evidence at the last signature before the cut, and say what it leaves out.

**Cost.** None yet.

**Test.** `evidence::evidence_of_an_earlier_version_holds_nothing_later`, which is expected to fail.

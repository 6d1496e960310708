# Undo took back an earlier figure instead

**How it showed.** A colleague had moved the clause that held her last edit.

**Who found it.** An independent test of the editor.

**Cause.** A step with nothing left was passed over in silence.

**Fix.** It is refused, with the usual notice.

**Cost.** One more press, in that case.

**Test.** The story of this name.

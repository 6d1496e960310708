# 50 typed after a colleague's 9 was saved as 40050

**How it showed.** In an attack on [the fix for a demotion](demotion_cuts_a_figure.md). Dee changed 400 to 9, and Ben added 50. Her removal reached his peer before his keystrokes did, and nothing was marked.

**Cause.** An open window stranded typing only when its user's own edits were excluded.

**Fix.** The peer tells it of anyone's change of verdicts, as it already did on opening.

**Cost.** Someone who is typing in the very sentence that an exclusion changes has to type the last keystrokes again.

**Test.** "typing in a colleague's figure", in `web/tests/stranded.test.ts`, which failed before the fix.

**Attack.** A third engineer read the peer's side of the fix, and tried nothing more.

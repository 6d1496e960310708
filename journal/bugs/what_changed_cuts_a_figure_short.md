# What changed cuts a figure short

**Found by** an independent test of the clients.

**How it showed.** The words around a change are cut after 120 characters, with no sign of it, so a deposit of £40,000 is shown as £40. Compare is built alike.

**Cause.** tideline editor/comparison.rs `add` and `bridge` cut at CONTEXT_CHARS, and web/src/screens/Hunks.tsx shows that as it comes.

**Fix.** The context ends where a word or figure does (`editor/excerpts.rs`), with an ellipsis if that is within a line.

**Test.** The story `wrong/what_changed_cuts_a_figure_short`, which failed before.

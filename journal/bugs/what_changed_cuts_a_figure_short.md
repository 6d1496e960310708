# What changed cuts a figure short

**Found by** an independent test of the clients.

**How it shows.** The words around a change are cut after 120 characters, with no sign of it, so a deposit of £40,000 is shown as £40. Compare is built alike.

**Cause.** tideline editor/comparison.rs `add` and `bridge` cut at CONTEXT_CHARS, and web/src/screens/Hunks.tsx shows that as it comes.

**Open.** The story `wrong/what_changed_cuts_a_figure_short` shows it.

# A striking that waited is lost, or hits a colleague's figure

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann strikes words out while her peer is down, and it has Ben's edits before her page reconnects. Where he moved the clause, her striking is lost. Where he replaced a figure, his new one is struck out. The page says "Saved", and nothing is marked.

**Cause.** Only waiting changes of text are sent as made apart. Formats are mapped through the colleague's edits.

**Test.** The story `lost/waiting_striking_is_lost_or_hits_a_colleagues_figure`.
